#include "io/tls/asio.h"

#include <openssl/err.h>

#include <algorithm>
#include <functional>

#include "absl/log/log.h"
#include "absl/synchronization/mutex.h"
#include "absl/time/clock.h"
#include "base/clock.h"
#include "base/file.h"
#include "base/status.h"
#include "io/tls/openssl.h"
#include "io/tls/tls_files.h"

namespace genpin {
namespace {

namespace ssl = boost::asio::ssl;
using ReadFiles = std::function<absl::StatusOr<TlsFiles>(const TlsFiles& in_use)>;

// Of those that signed `signed_one`, if it is given.
std::vector<absl::Time> Expiries(const std::string& pem, X509* signed_one = nullptr) {
  const OpenSslPtr<STACK_OF(X509)> certs = ParseCertificates(pem);
  std::vector<absl::Time> expiries;
  for (int i = 0; i < sk_X509_num(certs.get()); ++i) {
    const X509* const cert = sk_X509_value(certs.get(), i);
    if (signed_one != nullptr && X509_verify(signed_one, X509_get0_pubkey(cert)) != 1) continue;
    tm time{};
    ASN1_TIME_to_tm(X509_get0_notAfter(cert), &time);
    expiries.push_back(absl::FromTM(time, absl::UTCTimeZone()));
  }
  ERR_clear_error();
  return expiries;
}

// While an authority is being replaced, its file holds both. The one in use counts where that is known.
absl::Time FirstExpiry(const TlsFiles& files) {
  std::vector<absl::Time> expiries = Expiries(files.cert);
  const OpenSslPtr<X509> top(sk_X509_pop(ParseCertificates(files.cert).get()));
  for (const auto& roots :
       {Expiries(files.authority, top.get()), Expiries(files.authority), Expiries(files.client_authority)}) {
    if (!roots.empty()) expiries.push_back(std::ranges::max(roots));
  }
  return std::ranges::min(expiries);
}

// One state of a TLS directory, ready for handshakes.
struct Credentials {
  explicit Credentials(TlsFiles read) : files(std::move(read)) {}

  TlsFiles files;
  absl::Time expiry = FirstExpiry(files);
  OpenSslPtr<STACK_OF(X509)> trusted = ParseCertificates(files.trusted);
  OpenSslPtr<STACK_OF(X509)> chain = ParseCertificates(files.cert);
  OpenSslPtr<X509> cert{sk_X509_shift(chain.get())};
  OpenSslPtr<EVP_PKEY> key = cert ? ParseKey(files.key) : nullptr;
};

// Gives each handshake the present credentials. So holders of the context need never replace it.
class Context final : public ssl::context {
 public:
  Context(method side, Path directory, ReadFiles read, TlsFiles files)
      : context(side),
        directory_(std::move(directory)),
        read_(std::move(read)),
        credentials_(std::make_shared<Credentials>(std::move(files))) {
    SSL_CTX* const native = native_handle();
    SSL_CTX_set_min_proto_version(native, TLS1_2_VERSION);
    // With AES instructions, this is the cheapest of TLS 1.3's ciphers. OpenSSL would choose AES-256.
    SSL_CTX_set_ciphersuites(native,
                             "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
    set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
    SSL_CTX_set_cert_verify_callback(native, Verify, this);
    if (side == tls_server) {
      // A session would be resumed without a check of its certificate, even once that has expired.
      SSL_CTX_set_session_cache_mode(native, SSL_SESS_CACHE_OFF);
      SSL_CTX_set_options(native, SSL_OP_NO_TICKET);
      SSL_CTX_set_num_tickets(native, 0);
      SSL_CTX_set_client_hello_cb(native, Greet, this);
    } else {
      SSL_CTX_set_cert_cb(
          native, [](SSL* connection, void* self) { return Present(connection, *Of(self)); }, this);
    }
  }

  std::shared_ptr<const Credentials> Current() {
    const absl::MutexLock lock(mutex_);
    if (BootClock::now() < read_at_ + std::chrono::seconds(1)) return credentials_;
    read_at_ = BootClock::now();
    // Checking a key takes far longer than reading it.
    std::string text;
    for (const char* name : {"ca.pem", "client-ca.pem", "writer-ca.pem", "cert.pem", "key.pem"})
      absl::StrAppend(&text, name, ReadFile(directory_ / name).value_or(""));
    refusal_ = absl::OkStatus();
    if (text == text_) return credentials_;
    absl::StatusOr<TlsFiles> files = read_(credentials_->files);
    if (!files.ok()) {
      refusal_ = Annotate(files.status(), "keeping the certificates in use");
      LOG_EVERY_N_SEC(WARNING, 60) << refusal_.message();
    } else {
      text_ = std::move(text);
      credentials_ = std::make_shared<Credentials>(*std::move(files));
    }
    ERR_clear_error();  // What bad files left there would fail the handshake.
    return credentials_;
  }

  // Why the files, as last read, are not the ones in use.
  absl::Status refusal() {
    const absl::MutexLock lock(mutex_);
    return refusal_;
  }

 private:
  static std::shared_ptr<const Credentials> Of(void* self) { return static_cast<Context*>(self)->Current(); }

  static int Present(SSL* connection, const Credentials& now) {
    return now.cert ? SSL_use_cert_and_key(connection, now.cert.get(), now.key.get(), now.chain.get(), 1) : 1;
  }

  static int Greet(SSL* connection, int* /*alert*/, void* self) {
    const std::shared_ptr<const Credentials> now = Of(self);
    if (now->files.trusted.empty()) SSL_set_verify(connection, SSL_VERIFY_NONE, nullptr);
    return Present(connection, *now);
  }

  static int Verify(X509_STORE_CTX* check, void* self) {
    const std::shared_ptr<const Credentials> now = Of(self);
    X509_STORE_CTX_set0_trusted_stack(check, now->trusted.get());
    return X509_verify_cert(check) == 1 ? 1 : 0;
  }

  const Path directory_;
  const ReadFiles read_;
  absl::Mutex mutex_;
  std::string text_ ABSL_GUARDED_BY(mutex_);  // of the files in use
  std::shared_ptr<const Credentials> credentials_ ABSL_GUARDED_BY(mutex_);
  absl::Status refusal_ ABSL_GUARDED_BY(mutex_);
  Instant read_at_ ABSL_GUARDED_BY(mutex_) = BootClock::now();
};

absl::StatusOr<TlsContext> MakeContext(ssl::context::method side, const Security& security,
                                       const ReadFiles& read) {
  ASSIGN_OR_RETURN(TlsFiles files, read({}));
  return std::make_shared<Context>(side, security.tls_dir, read, std::move(files));
}

}  // namespace

absl::StatusOr<TlsContext> TlsServerContext(const Security& security, Audience audience) {
  if (!security.tls()) return TlsContext();
  return MakeContext(ssl::context::tls_server, security, [=](const TlsFiles& in_use) {
    return TlsFiles::ForListener(security, audience, in_use);
  });
}

absl::StatusOr<TlsContext> TlsClientContext(const Security& security) {
  if (!security.tls()) return TlsContext();
  return MakeContext(ssl::context::tls_client, security,
                     [=](const TlsFiles& in_use) { return TlsFiles::ForCaller(security, in_use); });
}

absl::Time ExpiryOf(ssl::context& context) { return static_cast<Context&>(context).Current()->expiry; }

absl::Status CheckExpiry(ssl::context& context) {
  const absl::Time expiry = ExpiryOf(context);
  const absl::Status refusal = static_cast<Context&>(context).refusal();
  if (expiry > absl::Now() + absl::Hours(30 * 24)) return refusal;
  return absl::FailedPreconditionError(absl::StrCat(
      absl::FormatTime("its certificate expires on %Y-%m-%d at %H:%M UTC, or an authority does; renew it",
                       expiry, absl::UTCTimeZone()),
      refusal.ok() ? "" : "; ", refusal.message()));
}

}  // namespace genpin
