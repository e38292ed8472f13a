#include "daemon/transport/tls_channel.h"

#include <gmock/gmock.h>
#include <openssl/x509.h>

namespace pomona {
namespace {

using testing::HasSubstr;

class TlsHandshake : public testing::Test {
 protected:
  TlsChannel::KeySelector make_selector(const NetworkKey& key) {
    return [this, key](const Preamble& received) {
      received_preamble = received;
      return key;
    };
  }

  TlsContext context = TlsContext::create("X25519", {"first secret", "second secret"}).value();
  Preamble preamble{.key_id = context.get_keys()[0].id, .dialer = "a", .acceptor = "b", .link = "a-b"};
  TlsChannel dialer{context, preamble, context.get_keys()[0]};
  Preamble received_preamble;
  std::string plaintext;
};

TEST_F(TlsHandshake, CarriesThePreambleAndThenDataInAnySegmentation) {
  TlsChannel acceptor(context, make_selector(context.get_keys()[0]));
  ASSERT_TRUE(acceptor.decrypt(dialer.take_ciphertext(), plaintext));
  EXPECT_EQ(received_preamble, preamble);
  EXPECT_FALSE(acceptor.is_established());  // So far the ClientHello could be a replay.
  ASSERT_TRUE(dialer.decrypt(acceptor.take_ciphertext(), plaintext));
  const std::string message(40'000, 'x');
  ASSERT_TRUE(dialer.encrypt(message));
  const std::string ciphertext = dialer.take_ciphertext();
  EXPECT_THAT(ciphertext, testing::Not(HasSubstr("xxxxxxxx")));
  for (const char byte : ciphertext) {
    ASSERT_TRUE(acceptor.decrypt({&byte, 1}, plaintext));
  }
  EXPECT_TRUE(acceptor.is_established());
  EXPECT_EQ(plaintext, message);
}

TEST_F(TlsHandshake, RefusesAModifiedRecord) {
  TlsChannel acceptor(context, make_selector(context.get_keys()[0]));
  ASSERT_TRUE(acceptor.decrypt(dialer.take_ciphertext(), plaintext));
  ASSERT_TRUE(dialer.decrypt(acceptor.take_ciphertext(), plaintext));
  ASSERT_TRUE(dialer.encrypt("message"));
  std::string ciphertext = dialer.take_ciphertext();
  ciphertext.back() ^= 1;
  EXPECT_THAT(acceptor.decrypt(ciphertext, plaintext).error(), HasSubstr("bad record mac"));
  EXPECT_EQ(plaintext, "");
}

TEST_F(TlsHandshake, RefusesADialerWithAnotherKey) {
  TlsChannel acceptor(context, make_selector(context.get_keys()[1]));
  EXPECT_THAT(acceptor.decrypt(dialer.take_ciphertext(), plaintext).error(), HasSubstr("binder"));
}

// By default OpenSSL accepts such a server.
TEST_F(TlsHandshake, RefusesAnAcceptorThatShowsACertificateInPlaceOfTheKey) {
  const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  ASSERT_GT(X509_sign(certificate.get(), key.get(), EVP_sha256()), 0);
  const std::shared_ptr<SSL_CTX> server_context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  ASSERT_EQ(SSL_CTX_use_cert_and_key(server_context.get(), certificate.get(), key.get(), nullptr, 1), 1);
  const std::shared_ptr<SSL> server(SSL_new(server_context.get()), SSL_free);
  const std::string hello = dialer.take_ciphertext();
  SSL_set_bio(server.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  BIO_write(SSL_get_rbio(server.get()), hello.data(), static_cast<int>(hello.size()));
  ASSERT_EQ(SSL_get_error(server.get(), SSL_accept(server.get())), SSL_ERROR_WANT_READ);
  char* reply = nullptr;
  const std::size_t reply_size = BIO_get_mem_data(SSL_get_wbio(server.get()), &reply);

  EXPECT_THAT(dialer.decrypt({reply, reply_size}, plaintext).error(), HasSubstr("certificate verify failed"));
  EXPECT_FALSE(dialer.is_established());
}

TEST(TlsContext, RefusesAnUnknownGroup) {
  EXPECT_THAT(TlsContext::create("X1", {"secret"}).error(), HasSubstr("no group \"X1\""));
}

TEST(Preamble, RefusesOtherVersionsAndInvalidNames) {
  EXPECT_EQ(parse_preamble("pomona/1 k a b"), (Preamble{"k", "a", "b", ""}));
  for (const char* text : {"", "pomona/2 k a b", "pomona/1 k a", "pomona/1 k a b c d", "pomona/1 k a\n b"}) {
    EXPECT_FALSE(parse_preamble(text)) << text;
  }
}

}  // namespace
}  // namespace pomona
