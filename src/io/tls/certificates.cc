#include "io/tls/certificates.h"

#include <openssl/pem.h>
#include <openssl/rand.h>

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <map>

#include "absl/log/check.h"
#include "absl/strings/ascii.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "io/tls/openssl.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr int kValidDays = 365;

using Extensions = std::map<int, std::string>;  // in OpenSSL's configuration syntax
using Files = std::map<std::string, std::string>;

struct Identity {
  OpenSslPtr<EVP_PKEY> key{EVP_EC_gen("P-256")};
  OpenSslPtr<X509> cert{X509_new()};
};

// Self-signed without an `issuer`.
Identity Issue(const std::string& name, const Identity* issuer, Extensions extensions) {
  Identity made;
  X509* const cert = made.cert.get();
  const Identity& signer = issuer != nullptr ? *issuer : made;
  uint64_t serial = 0;
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1);
  CHECK(X509_set_version(cert, X509_VERSION_3));
  CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(cert), serial));
  // Valid since yesterday, for machines whose clocks lag.
  CHECK(X509_time_adj_ex(X509_getm_notBefore(cert), -1, 0, nullptr));
  CHECK(X509_time_adj_ex(X509_getm_notAfter(cert), kValidDays, 0, nullptr));
  CHECK(X509_set_pubkey(cert, made.key.get()));
  CHECK(X509_NAME_add_entry_by_txt(X509_get_subject_name(cert), "CN", MBSTRING_UTF8,
                                   reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0));
  CHECK(X509_set_issuer_name(cert, X509_get_subject_name(signer.cert.get())));

  extensions[NID_subject_key_identifier] = "hash";
  if (issuer != nullptr) extensions[NID_authority_key_identifier] = "keyid";
  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.cert.get(), cert, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const OpenSslPtr<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    CHECK(extension && X509_add_ext(cert, extension.get(), -1)) << value;
  }
  CHECK(X509_sign(cert, signer.key.get(), EVP_sha256()));
  return made;
}

Identity MakeAuthority(const std::string& name) {
  return Issue(
      name, nullptr,
      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}});
}

Extensions LeafFor(const std::string& purposes) {
  return {{NID_basic_constraints, "critical,CA:FALSE"},
          {NID_key_usage, "critical,digitalSignature"},
          {NID_ext_key_usage, purposes}};
}

std::string Pem(absl::FunctionRef<int(BIO*)> write) {
  const OpenSslPtr<BIO> memory(BIO_new(BIO_s_mem()));
  CHECK(write(memory.get()));
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &text);
  return {text, size};
}

std::string CertPem(const Identity& identity) {
  return Pem([&](BIO* out) { return PEM_write_bio_X509(out, identity.cert.get()); });
}

void AddIdentity(const std::string& directory, const Identity& identity, Files& files) {
  files[directory + "/cert.pem"] = CertPem(identity);
  files[directory + "/key.pem"] = Pem([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

absl::StatusOr<std::string> AlternativeNames(const std::vector<std::string>& hosts) {
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  for (const std::string& host : hosts) {
    boost::system::error_code not_ip;
    boost::asio::ip::make_address(host, not_ip);
    const std::string_view name = absl::StripPrefix(host, "*.");
    const auto allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_'; };
    if (not_ip ? name.empty() || !std::ranges::all_of(name, allowed) : host.find('%') != std::string::npos) {
      return absl::InvalidArgumentError(
          absl::StrCat("'", host, "' is not a host; give a name, *.domain or an IP address, with no port"));
    }
    absl::StrAppend(&names, not_ip ? ",DNS:" : ",IP:", host);
  }
  return names;
}

absl::Status WriteFiles(const Path& out, const Files& files) {
  for (const auto& [name, content] : files) {
    const Path path = out / name;
    fs::create_directories(path.parent_path());
    // The directory is closed to others before a key is in it.
    fs::permissions(path.parent_path(), fs::perms::owner_all);
    RETURN_IF_ERROR(WriteFileAtomically(path, content));
    if (path.filename() == "key.pem") fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status MakeCertificates(const Path& out, const CertificateOptions& options) {
  if (exists(out) && !fs::is_empty(out)) {
    return absl::AlreadyExistsError(
        absl::StrCat(out.string(),
                     " is not empty; choose another directory, since a cluster may depend on what is there"));
  }
  Extensions node = LeafFor("serverAuth,clientAuth");
  ASSIGN_OR_RETURN(node[NID_subject_alt_name], AlternativeNames(options.hosts));

  Files files;
  const Identity members = MakeAuthority("genpin cluster authority");
  files["node/ca.pem"] = files["operator/ca.pem"] = files["client/ca.pem"] = CertPem(members);
  AddIdentity("node", Issue("genpin node", &members, node), files);
  AddIdentity("operator", Issue("genpin operator", &members, LeafFor("clientAuth")), files);
  if (options.client_certificates) {
    const Identity clients = MakeAuthority("genpin client authority");
    files["node/client-ca.pem"] = CertPem(clients);
    AddIdentity("client", Issue("genpin client", &clients, LeafFor("clientAuth")), files);
  }
  return WriteFiles(out, files);
}

}  // namespace genpin
