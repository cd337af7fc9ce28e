#include "backup/store/s3_encoding.h"

#include <charconv>

#include <openssl/evp.h>

#include "runtime/condition.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t digest_slice_bytes = 64 * kibibyte;

}  // namespace

Task<Md5Digest> compute_md5(BytesView bytes) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  EVP_DigestInit_ex(context.get(), EVP_md5(), nullptr);
  for (std::size_t offset = 0; offset < bytes.size(); offset += digest_slice_bytes) {
    const BytesView slice = bytes.substr(offset, digest_slice_bytes);
    EVP_DigestUpdate(context.get(), slice.data(), slice.size());
    co_await maybe_yield();
  }
  Md5Digest digest{};
  EVP_DigestFinal_ex(context.get(), digest.data(), nullptr);
  co_return digest;
}

std::string encode_md5(const Md5Digest& digest) {
  std::array<unsigned char, 25> base64{};
  EVP_EncodeBlock(base64.data(), digest.data(), static_cast<int>(digest.size()));
  return {base64.begin(), base64.end() - 1};
}

std::optional<Md5Digest> parse_entity_tag(std::string_view entity_tag) {
  entity_tag.remove_prefix(entity_tag.starts_with('"') ? 1 : 0);
  entity_tag = entity_tag.substr(0, entity_tag.find_first_of("\"-"));
  Md5Digest digest{};
  if (entity_tag.size() != 2 * digest.size()) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < digest.size(); ++index) {
    const std::string_view digits = entity_tag.substr(2 * index, 2);
    if (std::from_chars(digits.begin(), digits.end(), digest[index], 16).ptr != digits.end()) {
      return std::nullopt;
    }
  }
  return digest;
}

pugi::xml_document parse_xml(const Bytes& body) {
  pugi::xml_document document;
  if (!document.load_buffer(body.data(), body.size())) {
    document.reset();
  }
  return document;
}

}  // namespace tabletdb::backup
