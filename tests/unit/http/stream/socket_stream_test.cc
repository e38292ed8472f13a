#include "http/stream/socket_stream.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/write.hpp>

#include "formats/deployment/certificate.h"

namespace pomona {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// A TLS connection on loopback, after its handshake.
class TlsStreamTest : public testing::Test {
 protected:
  TlsStreamTest() {
    const Certificate certificate = generate_certificate({.name = "host", .address = "127.0.0.1"}).value();
    server_context.use_certificate_chain(asio::buffer(certificate.certificate_pem));
    server_context.use_private_key(asio::buffer(certificate.private_key_pem), asio::ssl::context::pem);
    client_context.add_certificate_authority(asio::buffer(certificate.certificate_pem));

    tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
    SocketStream::Socket client_socket(io);
    client_socket.connect(acceptor.local_endpoint());
    SocketStream::Socket server_socket(io);
    acceptor.accept(server_socket);
    raw_server.assign(tcp::v4(), ::dup(server_socket.native_handle()));
    server = std::make_unique<SocketStream>(std::move(server_socket));
    client = std::make_unique<SocketStream>(std::move(client_socket));
    server->accept_tls(server_context, expect_success);
    client->connect_tls(client_context, "127.0.0.1", expect_success);
    run_handlers();
  }

  static void expect_success(error_code error) { EXPECT_FALSE(error) << error.message(); }

  void run_handlers() {
    io.restart();
    io.run();
  }

  void write_record(const std::string& bytes) {
    server->async_write_some(asio::buffer(bytes),
                             [](error_code error, std::size_t /*byte_count*/) { expect_success(error); });
    run_handlers();
  }

  error_code read_once() {
    error_code result;
    std::array<char, kLargeInputBytes> space{};
    client->async_read_some(asio::buffer(space), [&](error_code error, std::size_t byte_count) {
      result = error;
      received_text.append(space.data(), byte_count);
    });
    run_handlers();
    return result;
  }

  std::string received_text;
  asio::io_context io;
  asio::ssl::context server_context{asio::ssl::context::tls_server};
  asio::ssl::context client_context{asio::ssl::context::tls_client};
  tcp::socket raw_server{io};  // Writes below TLS.
  std::unique_ptr<SocketStream> server;
  std::unique_ptr<SocketStream> client;
};

TEST_F(TlsStreamTest, ABacklogOfSmallRecordsTakesFewReads) {
  constexpr std::size_t kLineCount = 100;
  std::string expected_text;
  for (std::size_t index = 0; index < kLineCount; ++index) {
    const std::string line = "line " + std::to_string(index) + "\n";
    write_record(line);
    expected_text += line;
  }
  std::size_t read_count = 0;
  for (; received_text.size() < expected_text.size(); ++read_count) {
    ASSERT_FALSE(read_once());
  }
  EXPECT_EQ(received_text, expected_text);
  EXPECT_LE(read_count, kLineCount / 5);  // The kernel may hold some back until it has an acknowledgment.
}

TEST_F(TlsStreamTest, AnInvalidRecordFailsEveryOperationAfterTheValidRecordsWithItsCause) {
  write_record("valid");
  const std::string record_header{"\x17\x03\x03\x00\x20", 5};
  asio::write(raw_server, asio::buffer(record_header + std::string(0x20, 'x')));
  EXPECT_FALSE(read_once());
  EXPECT_EQ(received_text, "valid");
  const error_code read_error = read_once();
  EXPECT_THAT(read_error.message(), testing::HasSubstr("bad record mac"));

  error_code write_error;
  client->async_write_some(asio::buffer("request"),
                           [&](error_code error, std::size_t /*byte_count*/) { write_error = error; });
  run_handlers();
  EXPECT_EQ(write_error, read_error);
}

TEST_F(TlsStreamTest, ItsShutdownIsNoTruncation) {
  server->shut_down_sending(expect_success);
  run_handlers();
  EXPECT_EQ(read_once(), asio::error::eof);
}

TEST_F(TlsStreamTest, ReadsNoMoreThanItsLimit) {
  write_record("12345");
  client->set_read_limit(3);
  EXPECT_FALSE(read_once());
  EXPECT_EQ(read_once(), asio::error::message_size);
  EXPECT_EQ(received_text, "123");
}

}  // namespace
}  // namespace pomona
