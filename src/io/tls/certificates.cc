#include "io/tls/certificates.h"

#include <openssl/pem.h>
#include <openssl/rand.h>

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <map>

#include "absl/log/check.h"
#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "io/tls/openssl.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr int kValidDays = 365;
constexpr int kAuthorityDays = 3650;
constexpr const char* kHostsFile = "authority/hosts";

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
  CHECK(X509_time_adj_ex(X509_getm_notAfter(cert), issuer != nullptr ? kValidDays : kAuthorityDays, 0,
                         nullptr));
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
    if (name != host && !absl::StrContains(name, '.')) {
      return absl::InvalidArgumentError(
          absl::StrCat("TLS libraries ignore a wildcard as wide as '", host, "'; list the hosts by name"));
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

absl::StatusOr<Identity> ReadIdentity(const Path& directory) {
  ASSIGN_OR_RETURN(const std::string key, ReadFile(directory / "key.pem"));
  ASSIGN_OR_RETURN(const std::string cert, ReadFile(directory / "cert.pem"));
  Identity read{ParseKey(key), OpenSslPtr<X509>(sk_X509_shift(ParseCertificates(cert).get()))};
  if (read.key && read.cert && X509_check_private_key(read.cert.get(), read.key.get()) == 1) return read;
  return absl::InvalidArgumentError(
      absl::StrCat(directory.string(), " does not hold a certificate and its key"));
}

// Adds all but the authorities' own files.
absl::Status IssueAll(const std::map<std::string, Identity>& authorities, const std::string& hosts,
                      Files& files) {
  Extensions server = LeafFor("serverAuth,clientAuth");
  ASSIGN_OR_RETURN(server[NID_subject_alt_name],
                   AlternativeNames(absl::StrSplit(hosts, '\n', absl::SkipEmpty())));
  files[kHostsFile] = hosts;
  AddIdentity("node", Issue("genpin node", &authorities.at("cluster"), server), files);
  AddIdentity("operator", Issue("genpin operator", &authorities.at("cluster"), LeafFor("clientAuth")), files);
  AddIdentity("etcd-peer", Issue("genpin etcd", &authorities.at("etcd-peer"), server), files);
  for (const std::string role : {"client", "writer"}) {
    if (const auto own = authorities.find(role); own != authorities.end())
      AddIdentity(role, Issue("genpin " + role, &own->second, LeafFor("clientAuth")), files);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status MakeCertificates(const Path& out, const CertificateOptions& options) {
  if (exists(out) && !fs::is_empty(out)) {
    return absl::AlreadyExistsError(absl::StrCat(out.string(),
                                                 " is not empty; give --renew, or choose another directory, "
                                                 "since a cluster may depend on what is there"));
  }
  std::map<std::string, Identity> authorities;
  const auto add = [&](const std::string& name) {
    return CertPem(authorities[name] = MakeAuthority(absl::StrCat("genpin ", name, " authority")));
  };
  Files files;
  files["node/ca.pem"] = files["operator/ca.pem"] = files["client/ca.pem"] = files["writer/ca.pem"] =
      add("cluster");
  files["node/writer-ca.pem"] = add("writer");
  files["etcd-peer/ca.pem"] = add("etcd-peer");
  if (options.client_certificates) files["node/client-ca.pem"] = add("client");
  for (const auto& [name, authority] : authorities) AddIdentity("authority/" + name, authority, files);
  RETURN_IF_ERROR(IssueAll(authorities, absl::StrJoin(options.hosts, "\n"), files));
  return WriteFiles(out, files);
}

absl::Status RenewCertificates(const Path& out, const std::vector<std::string>& hosts) {
  if (!exists(out / kHostsFile)) {
    return absl::NotFoundError(absl::StrCat(out.string(),
                                            " has no authority/ to renew with; make a new set, and change "
                                            "the authority as docs/tasks/secure.md says"));
  }
  std::map<std::string, Identity> authorities;
  for (const std::string name : {"cluster", "etcd-peer", "client", "writer"}) {
    if ((name == "client" || name == "writer") && !exists(out / "authority" / name)) continue;
    ASSIGN_OR_RETURN(authorities[name], ReadIdentity(out / "authority" / name));
  }
  ASSIGN_OR_RETURN(const std::string earlier_hosts, ReadFile(out / kHostsFile));
  Files files;
  // Sets from before 0.6 have no writers.
  if (!authorities.contains("writer") && !exists(out / "node/writer-ca.pem")) {
    const Identity& writers = authorities["writer"] = MakeAuthority("genpin writer authority");
    AddIdentity("authority/writer", writers, files);
    files["node/writer-ca.pem"] = CertPem(writers);
    ASSIGN_OR_RETURN(files["writer/ca.pem"], ReadFile(out / "node/ca.pem"));
  }
  RETURN_IF_ERROR(IssueAll(authorities, hosts.empty() ? earlier_hosts : absl::StrJoin(hosts, "\n"), files));
  return WriteFiles(out, files);
}

}  // namespace genpin
