// S3Store::check_unchanged(). An entity tag is stored metadata, and says nothing about the bytes that the
// server still has. But the server computes the tag of a copied part from the bytes that it reads. So this
// copies the object into a multipart upload, compares the tags, and aborts the upload.
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "backup/store/s3_encoding.h"
#include "backup/store/s3_lifecycle.h"
#include "backup/store/s3_store.h"

namespace tabletdb::backup {

Task<Result<>> S3Store::trust_newer_objects(std::string key, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const ObjectMetadata object, co_await read_metadata(std::move(key), std::move(stop)));
  trust_time_ = parse_modification_time(object.last_modified);
  co_return {};
}

Task<Result<bool>> S3Store::check_unchanged(std::string key, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const ObjectMetadata object, co_await read_metadata(key, stop));
  const std::optional<Md5Digest> expected_digest = parse_entity_tag(object.entity_tag);
  const bool has_parts = object.entity_tag.contains('-');
  const bool has_origin =
      object.has_kms_key
          ? object.origin.starts_with(key + ":")
          : expected_digest &&
                object.origin ==
                    fmt::format("{}:{}", key, has_parts ? "parts" : encode_md5(*expected_digest));
  if (!has_origin || (trust_time_ && parse_modification_time(object.last_modified) > trust_time_)) {
    co_return has_origin;
  }
  const std::string copy_key = fmt::format("{}/{}", temporary_directory, key.substr(key.rfind('/') + 1));
  CO_ASSIGN_OR_RETURN(const std::string upload_id, co_await create_upload(copy_key, stop));
  const Result<Bytes> digests = co_await copy_parts(object, copy_key, upload_id, stop);
  if (!digests) {
    co_await abort_failed_upload(copy_key, upload_id);
    co_return std::unexpected(digests.error());
  }
  CO_RETURN_IF_ERROR(co_await send_delete(
      copy_key, fmt::format("{}?uploadId={}", get_object_url(copy_key), upload_id), stop));
  // These tags are no digests. The encryption is authenticated, so damage would have failed the copy.
  if (object.has_kms_key) {
    co_return true;
  }
  if (has_parts) {
    co_return co_await compute_md5(*digests) == expected_digest;
  }
  co_return *digests == Bytes(std::from_range, *expected_digest);
}

Task<Result<Bytes>> S3Store::copy_parts(const ObjectMetadata& object, std::string copy_key,
                                        std::string upload_id, std::stop_token stop) {
  const std::uint64_t part_bytes = get_part_bytes(object.size_bytes);
  Bytes digests;
  for (std::uint64_t offset = 0; offset < object.size_bytes; offset += part_bytes) {
    // Each part replaces the previous one, so a crash leaves only one in the bucket.
    HttpRequest request{
        .method = "PUT",
        .url = fmt::format("{}?partNumber=1&uploadId={}", get_object_url(copy_key), upload_id),
        .timeout = compute_timeout(part_bytes)};
    request.headers[copy_source_header] =
        boost::urls::encode(fmt::format("/{}/{}{}", options_.bucket, options_.prefix, object.key),
                            boost::urls::unreserved_chars + '/');
    // S3 accepts a range only for a source of over 5 MB.
    if (object.size_bytes > part_bytes) {
      request.headers["x-amz-copy-source-range"] =
          fmt::format("bytes={}-{}", offset, std::min(offset + part_bytes, object.size_bytes) - 1);
    }
    CO_ASSIGN_OR_RETURN(const HttpResponse response,
                        co_await send_request(object.key, std::move(request), stop));
    const pugi::xml_document document = parse_xml(response.body);
    const pugi::xml_node entity_tag = document.child("CopyPartResult").child("ETag");
    if (!entity_tag) {
      co_return make_error(ErrorCode::io, "the copy of {} returned no ETag", describe_object(object.key));
    }
    digests.append_range(parse_entity_tag(entity_tag.child_value()).value_or(Md5Digest()));
  }
  co_return digests;
}

}  // namespace tabletdb::backup
