#include "http/stream/message_parser.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

namespace http = boost::beast::http;

constexpr std::string_view kChunkedHeader = "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

class MessageParserTest : public testing::Test {
 protected:
  boost::system::error_code receive_bytes(std::string_view bytes) {
    input_.commit(bytes.copy(static_cast<char*>(input_.prepare(bytes.size()).data()), bytes.size()));
    const auto error = parser.is_header_done() ? boost::system::error_code() : parser.parse_header(input_);
    return error || !parser.is_header_done() ? error : parser.parse_body(input_);
  }

  static std::string make_header(std::size_t byte_count) {
    std::string header = "GET / HTTP/1.1\r\nX: ";
    header.resize(byte_count - 4, 'x');
    return header + "\r\n\r\n";
  }

  MessageParser</*IsRequest=*/true> parser;

 private:
  boost::beast::flat_buffer input_;
};

TEST_F(MessageParserTest, AcceptsAHeaderAtTheLimit) {
  EXPECT_FALSE(receive_bytes(make_header(kMaxHeaderBytes)));
  EXPECT_TRUE(parser.is_done());
}

TEST_F(MessageParserTest, RefusesAHeaderAboveTheLimit) {
  EXPECT_EQ(receive_bytes(make_header(kMaxHeaderBytes + 1)), http::error::header_limit);
}

TEST_F(MessageParserTest, LimitsAHeaderThatArrivesOneFieldAtATime) {
  const std::string field = ": " + std::string(995, 'x') + "\r\nX";
  ASSERT_FALSE(receive_bytes("GET / HTTP/1.1\r\nX"));
  for (std::size_t count = 0; count < kMaxHeaderBytes / field.size(); ++count) {
    ASSERT_FALSE(receive_bytes(field));
  }
  EXPECT_EQ(receive_bytes(field), http::error::header_limit);
}

TEST_F(MessageParserTest, RefusesATrailerFieldThatBeastCannotStore) {
  ASSERT_FALSE(receive_bytes(kChunkedHeader));
  EXPECT_EQ(receive_bytes("0\r\nX: " + std::string(66000, 'x') + "\r\n\r\n"), http::error::buffer_overflow);
}

TEST_F(MessageParserTest, JoinsManyChunksOfOneRead) {
  constexpr std::size_t kChunkCount = 5000;
  std::string message(kChunkedHeader);
  for (std::size_t count = 0; count < kChunkCount; ++count) {
    message += "7\r\nxxxxxxx\r\n";
  }
  EXPECT_FALSE(receive_bytes(message + "0\r\n\r\n"));
  EXPECT_TRUE(parser.is_done());
  EXPECT_EQ(parser.get().body(), std::string(7 * kChunkCount, 'x'));
}

TEST_F(MessageParserTest, JoinsAMessageThatArrivesOneByteAtATime) {
  for (const char byte : std::string(kChunkedHeader) + "2\r\nab\r\n1\r\nc\r\n0\r\n\r\n") {
    ASSERT_FALSE(receive_bytes({&byte, 1}));
  }
  EXPECT_TRUE(parser.is_done());
  EXPECT_EQ(parser.get().body(), "abc");
}

}  // namespace
}  // namespace pomona
