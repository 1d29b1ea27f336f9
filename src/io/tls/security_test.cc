#include "io/tls/security.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <unistd.h>

#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <fstream>

#include "absl/log/check.h"
#include "absl/time/clock.h"
#include "base/status.h"
#include "io/tls/address.h"
#include "io/tls/asio.h"
#include "io/tls/certificates.h"
#include "io/tls/openssl.h"
#include "io/tls/tls_files.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

TEST(CheckListen, PlainTextStaysOnLoopbackUnlessAskedFor) {
  for (const char* address : {"127.0.0.1:1", "127.9.9.9:0", "localhost:1", "[::1]:1"}) {
    EXPECT_EQ(CheckListen({}, address), absl::OkStatus());
  }
  for (const char* address : {"0.0.0.0:1", "[::]:1", "192.0.2.1:1", "127.0.0.1.example:1"}) {
    EXPECT_THAT(CheckListen({}, address).message(), HasSubstr("--insecure"));
    EXPECT_EQ(CheckListen({.insecure = true}, address), absl::OkStatus());
    EXPECT_EQ(CheckListen({.tls_dir = "certs"}, address), absl::OkStatus());
  }
}

TEST(HostPort, RefusesWhatIsNotAnAddress) {
  for (const char* address : {"", "host", ":1", "host:", "host:65536", "host:-1", "::1:1", "http://host:1"}) {
    EXPECT_FALSE(HostPort::Parse(address).ok()) << address;
  }
  EXPECT_EQ(HostPort::Parse("[::1]:7")->ToString(), "[::1]:7");
}

// Three authorities: "open" admits any client, "closed" demands certificates, "other" is a stranger.
class TlsTest : public testing::Test {
 protected:
  static Path Root() { return Path(testing::TempDir()) / absl::StrCat("genpin-tls-test-", getpid()); }
  static Security As(const std::string& identity) { return {.tls_dir = Root() / identity}; }

  static void SetUpTestSuite() {
    CHECK_OK(MakeCertificates(Root() / "open", {.hosts = {"*.example.test", "192.0.2.1"}}));
    CHECK_OK(MakeCertificates(Root() / "closed", {.client_certificates = true}));
    CHECK_OK(MakeCertificates(Root() / "other", {}));
    // Trusts the cluster, which does not trust it.
    fs::copy(Root() / "other/node", Root() / "stranger");
    fs::copy(Root() / "closed/node/ca.pem", Root() / "stranger", fs::copy_options::overwrite_existing);
    fs::create_directory(Root() / "nameless");
    fs::copy(Root() / "closed/node/ca.pem", Root() / "nameless");
  }
  static void TearDownTestSuite() { fs::remove_all(Root()); }

  static bool Connects(const Security& caller, const Security& listener, Audience audience) {
    return Connects(*TlsClientContext(caller), *TlsServerContext(listener, audience));
  }

  // `then` gets the client's end of a connection that was made, after the server's first bytes.
  static bool Connects(const TlsContext& client_context, const TlsContext& server_context,
                       const std::function<void(SSL*)>& then = nullptr) {
    using Stream = boost::asio::ssl::stream<boost::asio::local::stream_protocol::socket>;
    boost::asio::io_context io;
    Stream client(io, *client_context);
    Stream server(io, *server_context);
    boost::asio::local::connect_pair(client.next_layer(), server.next_layer());
    int succeeded = 0;
    const auto count = [&](boost::system::error_code error) { error ? io.stop() : void(++succeeded); };
    client.async_handshake(Stream::client, count);
    server.async_handshake(Stream::server, count);
    io.run();
    if (succeeded == 2 && then) {
      char byte = 0;
      server.write_some(boost::asio::buffer(&byte, 1));
      client.read_some(boost::asio::buffer(&byte, 1));
      then(client.native_handle());
    }
    return succeeded == 2;
  }

  // Signs the file's first certificate again, after `change`.
  static void Reissue(const Path& file, const std::string& signer, void (*change)(X509*)) {
    const auto certs = ParseCertificates(*ReadFile(file));
    X509* const cert = sk_X509_value(certs.get(), 0);
    change(cert);
    CHECK_GT(X509_sign(cert, ParseKey(*ReadFile(Root() / signer / "key.pem")).get(), EVP_sha256()), 0);
    CHECK_EQ(PEM_write_bio_X509(OpenSslPtr<BIO>(BIO_new_file(file.c_str(), "w")).get(), cert), 1);
  }
};

TEST_F(TlsTest, EachListenerAdmitsOnlyItsAudience) {
  struct Case {
    const char* caller;
    const char* listener;
    Audience audience;
    bool connects;
  };
  for (const auto& [caller, listener, audience, connects] : std::vector<Case>{
           {"open/client", "open/node", Audience::kClients, true},
           {"open/client", "open/node", Audience::kMembers, false},
           {"closed/node", "closed/node", Audience::kMembers, true},
           {"closed/operator", "closed/node", Audience::kMembers, true},
           {"closed/client", "closed/node", Audience::kMembers, false},
           {"stranger", "closed/node", Audience::kMembers, false},
           {"closed/client", "closed/node", Audience::kClients, true},
           {"closed/operator", "closed/node", Audience::kClients, true},
           {"nameless", "closed/node", Audience::kClients, false},
           {"stranger", "closed/node", Audience::kClients, false},
           {"closed/node", "closed/etcd-peer", Audience::kMembers, false},
           // Callers refuse a listener that is a stranger, or that is not a node.
           {"closed/node", "stranger", Audience::kMembers, false},
           {"closed/node", "closed/operator", Audience::kMembers, false},
           {"closed/node", "closed/client", Audience::kMembers, false},
       }) {
    SCOPED_TRACE(absl::StrCat(caller, " calls ", listener));
    EXPECT_EQ(Connects(As(caller), As(listener), audience), connects);
  }
}

TEST_F(TlsTest, ARenewedCertificateNamesItsHostsAndLoopback) {
  CHECK_OK(RenewCertificates(Root() / "open", {}));
  const auto chain = ParseCertificates(*ReadFile(Root() / "open/node/cert.pem"));
  X509* const cert = sk_X509_value(chain.get(), 0);
  EXPECT_EQ(X509_check_host(cert, "a.example.test", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_host(cert, "elsewhere.test", 0, 0, nullptr), 0);
  EXPECT_EQ(X509_check_ip_asc(cert, "192.0.2.1", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(cert, "127.0.0.1", 0), 1);
}

TEST_F(TlsTest, BothEndsFollowTheirFilesUnlessTheyAreBroken) {
  const auto install = [](const std::string& from) {
    fs::copy(Root() / from, Root() / "live",
             fs::copy_options::overwrite_existing | fs::copy_options::recursive);
    absl::SleepFor(absl::Milliseconds(1100));
  };
  fs::copy(Root() / "open/node", Root() / "live");
  const TlsContext caller = *TlsClientContext(As("live"));
  const TlsContext listener = *TlsServerContext(As("live"), Audience::kMembers);
  const auto member_of = [&](const std::string& cluster) {
    const bool calls = Connects(caller, *TlsServerContext(As(cluster + "/node"), Audience::kMembers));
    EXPECT_EQ(Connects(*TlsClientContext(As(cluster + "/node")), listener), calls);
    return calls;
  };
  install("other/node/key.pem");
  EXPECT_TRUE(member_of("open"));
  EXPECT_FALSE(member_of("other"));
  install("other/node");
  EXPECT_FALSE(member_of("open"));
  EXPECT_TRUE(member_of("other"));
  EXPECT_NEAR(absl::ToDoubleHours(ExpiryOf(*listener) - absl::Now()), 365 * 24, 1);
}

TEST_F(TlsTest, AFileThatVanishesDropsNeitherACheckNorAnIdentity) {
  fs::copy(Root() / "closed/node", Root() / "vanishing");
  const TlsContext listener = *TlsServerContext(As("vanishing"), Audience::kClients);
  fs::copy(Root() / "closed/client", Root() / "forgetful");
  const TlsContext caller = *TlsClientContext(As("forgetful"));
  for (const char* file : {"vanishing/client-ca.pem", "forgetful/cert.pem", "forgetful/key.pem"}) {
    fs::remove(Root() / file);
  }
  absl::SleepFor(absl::Milliseconds(1100));
  EXPECT_FALSE(Connects(*TlsClientContext(As("nameless")), listener));
  EXPECT_TRUE(Connects(caller, *TlsServerContext(As("closed/node"), Audience::kClients)));
  EXPECT_THAT(CheckExpiry(*listener).message(), HasSubstr("client-ca.pem"));

  fs::create_symlink("nowhere", Root() / "vanishing/client-ca.pem");
  EXPECT_FALSE(TlsServerContext(As("vanishing"), Audience::kClients).ok());
}

TEST_F(TlsTest, CertificatesThatAreNotValidYetAreNotAdopted) {
  for (const std::string name : {"cert.pem", "ca.pem"}) {
    const std::string early = "early-" + name;
    fs::copy(Root() / "open/node", Root() / early);
    const TlsContext listener = *TlsServerContext(As(early), Audience::kMembers);
    Reissue(Root() / early / name, "open/authority/cluster",
            [](X509* cert) { X509_gmtime_adj(X509_getm_notBefore(cert), 600); });
    absl::SleepFor(absl::Milliseconds(1100));
    EXPECT_TRUE(Connects(*TlsClientContext(As("open/node")), listener)) << name;
    EXPECT_THAT(CheckExpiry(*listener).message(), HasSubstr(name + " is not valid yet"));
  }
}

TEST_F(TlsTest, NoSessionCanBeResumedWithoutItsCertificate) {
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    const TlsContext caller = *TlsClientContext(As("closed/client"));
    SSL_CTX_set_max_proto_version(caller->native_handle(), version);
    EXPECT_TRUE(Connects(caller, *TlsServerContext(As("closed/node"), Audience::kClients), [](SSL* client) {
      EXPECT_FALSE(SSL_SESSION_is_resumable(SSL_get0_session(client)));
    }));
  }
}

TEST_F(TlsTest, AFileThatBreaksOffInItsSecondCertificateIsRefused) {
  fs::copy(Root() / "closed/node", Root() / "cut");
  const std::string both = *ReadFile(Root() / "other/node/ca.pem") + *ReadFile(Root() / "cut/client-ca.pem");
  CHECK_OK(WriteFileAtomically(Root() / "cut/client-ca.pem", both + "a remark\n"));
  EXPECT_TRUE(Connects(As("closed/client"), As("cut"), Audience::kClients));
  for (size_t size = both.rfind("-----BEGIN") + 1; size + 1 < both.size(); ++size) {
    std::ofstream(Root() / "cut/client-ca.pem") << both.substr(0, size);
    EXPECT_THAT(TlsServerContext(As("cut"), Audience::kClients).status().message(), HasSubstr("cut short"))
        << size;
  }
}

TEST_F(TlsTest, AMalformedDateIsNotValid) {
  fs::copy(Root() / "open/node", Root() / "undated");
  Reissue(Root() / "undated/cert.pem", "open/authority/cluster",
          [](X509* cert) { ASN1_STRING_set(X509_getm_notAfter(cert), "301399000000Z", -1); });
  EXPECT_THAT(TlsClientContext(As("undated")).status().message(), HasSubstr("malformed date"));
}

TEST_F(TlsTest, TheClientsAuthorityCountsTowardsTheExpiry) {
  fs::copy(Root() / "closed/node", Root() / "ending");
  Reissue(Root() / "ending/client-ca.pem", "closed/authority/client",
          [](X509* cert) { X509_gmtime_adj(X509_getm_notAfter(cert), 86400); });
  EXPECT_THAT(CheckExpiry(**TlsServerContext(As("ending"), Audience::kClients)).message(),
              HasSubstr("expires"));
}

TEST_F(TlsTest, ANewRootBesideTheOneInUseEndsNoWarning) {
  fs::copy(Root() / "closed/node", Root() / "changing");
  const Path roots = Root() / "changing/ca.pem";
  Reissue(roots, "closed/authority/cluster",
          [](X509* cert) { X509_gmtime_adj(X509_getm_notAfter(cert), 86400); });
  CHECK_OK(WriteFileAtomically(roots, *ReadFile(roots) + *ReadFile(Root() / "other/node/ca.pem")));
  EXPECT_THAT(CheckExpiry(**TlsClientContext(As("changing"))).message(), HasSubstr("expires"));
}

TEST_F(TlsTest, BadFilesAreNamed) {
  const Path broken = Root() / "broken";
  const auto problem = [&] { return TlsServerContext(As("broken"), Audience::kMembers).status().ToString(); };
  fs::copy(Root() / "open/node", broken);
  CHECK_OK(WriteFileAtomically(broken / "ca.pem", ""));
  EXPECT_THAT(problem(), HasSubstr("ca.pem holds no certificate"));
  fs::copy(Root() / "other/node/key.pem", broken, fs::copy_options::overwrite_existing);
  EXPECT_THAT(problem(), HasSubstr("key.pem is not"));
  fs::remove(broken / "cert.pem");
  EXPECT_THAT(problem(), HasSubstr("cert.pem"));
}

TEST_F(TlsTest, CertificatesArePrivateAndNeverOverwritten) {
  EXPECT_EQ(fs::status(Root() / "open/node/key.pem").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_TRUE(absl::IsAlreadyExists(MakeCertificates(Root() / "open", {})));
  EXPECT_TRUE(absl::IsInvalidArgument(MakeCertificates(Root() / "new", {.hosts = {"host:7400"}})));
  EXPECT_TRUE(absl::IsInvalidArgument(MakeCertificates(Root() / "new", {.hosts = {"*.etcd"}})));
  EXPECT_FALSE(exists(Root() / "new"));
}

TEST_F(TlsTest, ARenewalMustBeAsGoodAsTheCertificateInUse) {
  const TlsFiles in_use = TlsFiles::ForListener(As("closed/node"), Audience::kMembers, {}).value();
  const auto renew = [&](const char* as) {
    return TlsFiles::ForListener(As(as), Audience::kMembers, in_use).status();
  };
  for (const char* unusable : {"stranger", "closed/operator"})
    EXPECT_THAT(renew(unusable).message(), HasSubstr("does not lead to ca.pem"));
  EXPECT_EQ(renew("other/node"), absl::OkStatus());
}

}  // namespace
}  // namespace genpin
