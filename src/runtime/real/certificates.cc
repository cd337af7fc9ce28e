#include "runtime/real/certificates.h"

#include <map>
#include <memory>

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "runtime/real/scrypt_hasher.h"
#include "runtime/real/socket_address.h"
#include "runtime/real/tls_context.h"

namespace tabletdb::real {

namespace {

constexpr int authority_validity_days = 3650;
constexpr int certificate_validity_days = 820;  // Apple's systems refuse more than 825.
constexpr int clock_skew_days = 1;
constexpr int serial_number_bits = 127;

template <typename T, auto Free>
using Handle = std::unique_ptr<T, std::integral_constant<decltype(Free), Free>>;
using Certificate = Handle<X509, X509_free>;
using PrivateKey = Handle<EVP_PKEY, EVP_PKEY_free>;
using Stream = Handle<BIO, BIO_free>;

struct Profile {
  std::string unit_name;
  int validity_days = 0;
  std::map<int, std::string> extensions;  // By NID, in the syntax of OpenSSL's configuration files.
  bool has_rsa_key = false;               // Otherwise P-256.
};

Stream open_text(const std::string& text) { return Stream(BIO_new_mem_buf(text.c_str(), -1)); }

std::string get_text(const Stream& stream) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(stream.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

// There is no common name, because the JSON gateway of an etcd with users refuses a client that has one.
bool set_subject(X509* certificate, const std::string& unit_name) {
  const auto add_entry = [&](int id, const std::string& value) {
    return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), id, MBSTRING_UTF8,
                                      reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0) == 1;
  };
  return add_entry(NID_organizationName, "tabletdb") &&
         add_entry(NID_organizationalUnitName, unit_name.substr(0, ub_organization_unit_name));
}

bool set_fields(X509* certificate, const Profile& profile, X509* issuer) {
  const Handle<BIGNUM, BN_free> serial(BN_new());
  bool is_set =
      BN_rand(serial.get(), serial_number_bits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr &&
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -clock_skew_days, 0, nullptr) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), profile.validity_days, 0, nullptr) != nullptr &&
      set_subject(certificate, profile.unit_name) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1;
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : profile.extensions) {
    const Handle<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_nconf_nid(nullptr, &context, id, value.c_str()));
    is_set = is_set && extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  }
  return is_set;
}

// With a null `issuer`, the certificate is self-signed.
Result<CertifiedKey> create_certificate(const Profile& profile, X509* issuer, EVP_PKEY* issuer_key) {
  const PrivateKey key(profile.has_rsa_key ? EVP_PKEY_Q_keygen(nullptr, nullptr, "RSA", 2048UZ)
                                           : EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const Certificate certificate(X509_new());
  const Stream certificate_text(BIO_new(BIO_s_mem()));
  const Stream key_text(BIO_new(BIO_s_mem()));
  if (!key || X509_set_pubkey(certificate.get(), key.get()) != 1 ||
      !set_fields(certificate.get(), profile, issuer != nullptr ? issuer : certificate.get()) ||
      X509_sign(certificate.get(), issuer != nullptr ? issuer_key : key.get(), EVP_sha256()) <= 0 ||
      PEM_write_bio_X509(certificate_text.get(), certificate.get()) != 1 ||
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1) {
    return make_error(ErrorCode::internal, "cannot create the certificate of {}: {}", profile.unit_name,
                      take_openssl_error());
  }
  return CertifiedKey{get_text(certificate_text), get_text(key_text)};
}

Result<CertifiedKey> issue_certificate(const CertifiedKey& authority, const std::string& host,
                                       std::vector<std::string> other_hosts, bool is_rsa) {
  const Certificate issuer(
      PEM_read_bio_X509(open_text(authority.certificate).get(), nullptr, nullptr, nullptr));
  const PrivateKey issuer_key(
      PEM_read_bio_PrivateKey(open_text(authority.private_key).get(), nullptr, nullptr, nullptr));
  if (!issuer || !issuer_key || X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    return make_error(ErrorCode::corruption, "the certificate or the key of the authority is unusable: {}",
                      take_openssl_error());
  }
  other_hosts.insert(other_hosts.begin(), host);
  std::string names;
  for (const std::string& name : other_hosts) {
    names += fmt::format("{}:{},", SocketAddress::parse({name, 0}) ? "IP" : "DNS", name);
  }
  names += "IP:127.0.0.1,DNS:localhost";
  return create_certificate(
      {host,
       certificate_validity_days,
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, is_rsa ? "critical,keyEncipherment" : "critical,digitalSignature"},
        {NID_ext_key_usage, is_rsa ? "serverAuth" : "serverAuth,clientAuth"},
        {NID_subject_key_identifier, "hash"},
        {NID_authority_key_identifier, "keyid"},
        {NID_subject_alt_name, names}},
       is_rsa},
      issuer.get(), issuer_key.get());
}

}  // namespace

Result<CertifiedKey> create_authority() {
  return create_certificate({"authority " + generate_secret(4),
                             authority_validity_days,
                             {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                              {NID_key_usage, "critical,keyCertSign,cRLSign"},
                              {NID_subject_key_identifier, "hash"}}},
                            nullptr, nullptr);
}

Result<> write_certificate(const SecretsDirectory& directory, const CertifiedKey& authority,
                           const std::string& host, const std::vector<std::string>& other_hosts) {
  ASSIGN_OR_RETURN(const CertifiedKey issued, issue_certificate(authority, host, other_hosts, false));
  RETURN_IF_ERROR(directory.write_secret(SecretsDirectory::authority_file, authority.certificate));
  RETURN_IF_ERROR(directory.write_secret(SecretsDirectory::certificate_file, issued.certificate));
  return directory.write_secret(SecretsDirectory::private_key_file, issued.private_key);
}

Result<> write_rsa_certificate(const SecretsDirectory& directory, const CertifiedKey& authority,
                               const std::string& host, const std::vector<std::string>& other_hosts) {
  ASSIGN_OR_RETURN(const CertifiedKey issued, issue_certificate(authority, host, other_hosts, true));
  RETURN_IF_ERROR(directory.write_secret(SecretsDirectory::rsa_certificate_file, issued.certificate));
  return directory.write_secret(SecretsDirectory::rsa_private_key_file, issued.private_key);
}

Result<WallSeconds> check_certificate(const TlsFiles& files, const std::string& host) {
  ASSIGN_OR_RETURN(const TlsContext context, TlsContext::load(files));
  const TlsSession session = context.create_client_session(host);
  X509* certificate = SSL_get_certificate(session.get());
  STACK_OF(X509)* chain = nullptr;
  SSL_get0_chain_certs(session.get(), static_cast<void*>(&chain));
  WallSeconds expiry_time = WallSeconds::max();
  for (const int purpose : {X509_PURPOSE_SSL_SERVER, X509_PURPOSE_SSL_CLIENT}) {
    const Handle<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
    X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(SSL_get_SSL_CTX(session.get())), certificate,
                        chain);
    X509_STORE_CTX_set_purpose(verifier.get(), purpose);
    X509_VERIFY_PARAM_set1(X509_STORE_CTX_get0_param(verifier.get()), SSL_get0_param(session.get()));
    if (X509_verify_cert(verifier.get()) != 1) {
      return make_error(ErrorCode::invalid_argument,
                        "{0} is not valid for host {1}: {2}; `tabletdb secrets generate --hosts {1}` issues "
                        "a new certificate",
                        files.certificate, host,
                        X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
    }
    const STACK_OF(X509)* verified_chain = X509_STORE_CTX_get0_chain(verifier.get());
    for (int index = 0; index < sk_X509_num(verified_chain); ++index) {
      std::tm time{};
      ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(verified_chain, index)), &time);
      expiry_time = std::min(expiry_time, WallSeconds(std::chrono::seconds(timegm(&time))));
    }
  }
  return expiry_time;
}

}  // namespace tabletdb::real
