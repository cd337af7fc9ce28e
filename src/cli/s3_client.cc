#include "cli/s3_client.h"

#include <array>
#include <filesystem>
#include <future>
#include <mutex>

#include <aws/auth/credentials.h>
#include <aws/common/string.h>
#include <aws/http/proxy.h>
#include <aws/io/channel_bootstrap.h>
#include <aws/io/event_loop.h>
#include <aws/io/tls_channel_handler.h>
#include <aws/sdkutils/aws_profile.h>

#include "runtime/condition.h"

namespace tabletdb::cli {

namespace {

constexpr Duration credentials_check_interval = 1s;
constexpr Duration credentials_poll_interval = 1ms;
constexpr Duration credentials_timeout = 30s;

template <typename T, auto Release>
using AwsHandle = std::unique_ptr<T, std::integral_constant<decltype(Release), Release>>;
using AwsString = AwsHandle<aws_string, aws_string_destroy>;
using SharedCredentials = std::shared_ptr<const aws_credentials>;

std::string copy_cursor(aws_byte_cursor cursor) { return {cursor.ptr, cursor.ptr + cursor.len}; }

// Its methods block, and are called by one thread at a time.
class ProviderChain {
 public:
  ProviderChain() {
    aws_auth_library_init(allocator_);
    const AwsHandle<aws_event_loop_group, aws_event_loop_group_release> loops(
        aws_event_loop_group_new_default(allocator_, 1, nullptr));
    const aws_host_resolver_default_options resolver_options{.max_entries = 8, .el_group = loops.get()};
    const AwsHandle<aws_host_resolver, aws_host_resolver_release> resolver(
        aws_host_resolver_new_default(allocator_, &resolver_options));
    const aws_client_bootstrap_options options{.event_loop_group = loops.get(),
                                               .host_resolver = resolver.get()};
    bootstrap_.reset(aws_client_bootstrap_new(allocator_, &options));
  }

  ~ProviderChain() {
    provider_.reset();
    bootstrap_.reset();
    aws_thread_set_managed_join_timeout_ns(std::chrono::nanoseconds(5s).count());
    aws_auth_library_clean_up();
  }

  // The library caches the credentials until shortly before they expire.
  Result<SharedCredentials> fetch_credentials() {
    RETURN_IF_ERROR(update_provider());
    using Promise = std::promise<SharedCredentials>;
    const auto on_result = [](aws_credentials* credentials, int /*error_code*/, void* promise) {
      aws_credentials_acquire(credentials);
      std::unique_ptr<Promise>(static_cast<Promise*>(promise))
          ->set_value(SharedCredentials(credentials, aws_credentials_release));
    };
    auto promise = std::make_unique<Promise>();
    std::future<SharedCredentials> future = promise->get_future();
    if (aws_credentials_provider_get_credentials(provider_.get(), on_result, promise.get()) !=
        AWS_OP_SUCCESS) {
      return make_library_error();
    }
    std::ignore = promise.release();
    if (future.wait_for(credentials_timeout) != std::future_status::ready) {
      provider_.reset();  // Later calls would queue behind this one.
    } else if (SharedCredentials credentials = future.get()) {
      return credentials;
    }
    return make_refusal(ErrorCode::unavailable,
                        "there are no S3 credentials; give every node AWS_ACCESS_KEY_ID and "
                        "AWS_SECRET_ACCESS_KEY, a ~/.aws/credentials, a web identity or an instance role");
  }

 private:
  using FileTimes = std::array<std::filesystem::file_time_type, 2>;

  static std::unexpected<Error> make_library_error() {
    return make_refusal(ErrorCode::unavailable, "cannot look for S3 credentials: {}",
                        aws_error_str(aws_last_error()));
  }

  [[nodiscard]] FileTimes read_file_times() const {
    const auto read_time = [](const AwsString& path) {
      std::error_code error;
      return std::filesystem::last_write_time(path ? aws_string_c_str(path.get()) : "", error);
    };
    return {read_time(AwsString(aws_get_config_file_path(allocator_, nullptr))),
            read_time(AwsString(aws_get_credentials_file_path(allocator_, nullptr)))};
  }

  // A new provider has an empty cache, so a change of the profile files takes effect at once.
  Result<> update_provider() {
    if (const FileTimes times = read_file_times(); std::exchange(file_times_, times) == times && provider_) {
      return {};
    }
    aws_tls_ctx_options tls_options{};
    aws_tls_ctx_options_init_default_client(&tls_options, allocator_);
    if (const char* authorities = std::getenv("AWS_CA_BUNDLE")) {
      aws_tls_ctx_options_override_default_trust_store_from_path(&tls_options, nullptr, authorities);
    }
    const AwsHandle<aws_tls_ctx, aws_tls_ctx_release> tls(aws_tls_client_ctx_new(allocator_, &tls_options));
    aws_tls_ctx_options_clean_up(&tls_options);
    // STS is reached like S3. A proxy would return the role of its own instance.
    static constexpr proxy_env_var_settings proxy{.env_var_type = AWS_HPEV_ENABLE};
    const aws_credentials_provider_chain_default_options options{
        .bootstrap = bootstrap_.get(),
        .tls_ctx = tls.get(),
        .proxy_ev_settings = std::getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != nullptr ? &proxy : nullptr};
    provider_.reset(aws_credentials_provider_new_chain_default(allocator_, &options));
    return provider_ ? Result<>() : make_library_error();
  }

  aws_allocator* allocator_ = aws_default_allocator();
  AwsHandle<aws_client_bootstrap, aws_client_bootstrap_release> bootstrap_;
  AwsHandle<aws_credentials_provider, aws_credentials_provider_release> provider_;
  FileTimes file_times_;
};

class S3Client final : public HttpClient {
 public:
  explicit S3Client(HttpClient& client) : client_(client) {}

  Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token stop) override {
    CO_ASSIGN_OR_RETURN(const SharedCredentials credentials, co_await wait_for_credentials(stop));
    request.s3_credentials = {request.s3_credentials.value_or(AwsCredentials()).region,
                              copy_cursor(aws_credentials_get_access_key_id(credentials.get())),
                              copy_cursor(aws_credentials_get_secret_access_key(credentials.get())),
                              copy_cursor(aws_credentials_get_session_token(credentials.get()))};
    co_return co_await client_.send(std::move(request), std::move(stop));
  }

  Task<Result<>> check_credentials(std::stop_token stop) override {
    CO_RETURN_IF_ERROR(co_await wait_for_credentials(std::move(stop)));
    co_return {};
  }

 private:
  Task<Result<SharedCredentials>> wait_for_credentials(std::stop_token stop) {
    const TaskContext context = co_await get_task_context();
    std::optional<Result<SharedCredentials>> result = poll_credentials(context.executor->get_time());
    for (; !result; result = poll_credentials(context.executor->get_time())) {
      co_await sleep_for(credentials_poll_interval, stop);
      CO_RETURN_IF_ERROR(check_stop(stop));
    }
    co_return *std::move(result);
  }

  // Returns nothing while there are no valid credentials and a fetch is in flight.
  std::optional<Result<SharedCredentials>> poll_credentials(TimePoint now) {
    const std::scoped_lock lock(mutex_);
    if (fetch_.valid() && fetch_.wait_for(0s) == std::future_status::ready) {
      if (Result<SharedCredentials> result = fetch_.get(); result || !has_valid_credentials()) {
        credentials_ = std::move(result);
      }
      next_fetch_time_ = now + credentials_check_interval;
    } else if (!fetch_.valid() && now >= next_fetch_time_) {
      // After an idle period, the credentials may have been replaced long ago.
      if (now >= next_fetch_time_ + credentials_check_interval) {
        wait_end_time_ = now + credentials_check_interval;
      }
      fetch_ = std::async(std::launch::async,
                          [this] { return (chain_ ? *chain_ : chain_.emplace()).fetch_credentials(); });
    }
    if (fetch_.valid() && (now < wait_end_time_ || !has_valid_credentials())) {
      return std::nullopt;
    }
    return credentials_;
  }

  [[nodiscard]] bool has_valid_credentials() const {
    return credentials_ && std::cmp_less(std::time(nullptr), aws_credentials_get_expiration_timepoint_seconds(
                                                                 credentials_->get()));
  }

  HttpClient& client_;
  std::optional<ProviderChain> chain_;  // Used only by the fetch.
  std::mutex mutex_;
  Result<SharedCredentials> credentials_ = std::unexpected(Error());
  TimePoint next_fetch_time_;
  TimePoint wait_end_time_;
  std::future<Result<SharedCredentials>> fetch_;  // Its destructor waits, so it is declared last.
};

}  // namespace

std::shared_ptr<HttpClient> create_s3_client(HttpClient& client) {
  return std::make_shared<S3Client>(client);
}

std::string read_aws_region() {
  for (const char* name : {"AWS_REGION", "AWS_DEFAULT_REGION"}) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') {
      return value;
    }
  }
  aws_allocator* allocator = aws_default_allocator();
  const AwsString path(aws_get_config_file_path(allocator, nullptr));
  const AwsString name(aws_get_profile_name(allocator, nullptr));
  const AwsString key(aws_string_new_from_c_str(allocator, "region"));
  const AwsHandle<aws_profile_collection, aws_profile_collection_release> profiles(
      path ? aws_profile_collection_new_from_file(allocator, path.get(), AWS_PST_CONFIG) : nullptr);
  const aws_profile* profile =
      profiles ? aws_profile_collection_get_profile(profiles.get(), name.get()) : nullptr;
  const aws_profile_property* region =
      profile != nullptr ? aws_profile_get_property(profile, key.get()) : nullptr;
  return region != nullptr ? aws_string_c_str(aws_profile_property_get_value(region)) : "";
}

}  // namespace tabletdb::cli
