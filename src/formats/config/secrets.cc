#include "formats/config/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <set>

#include "core/model/invariant.h"
#include "formats/config/settings_digest.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

using Values = std::vector<std::string>;

constexpr std::string_view kTokenHashPrefix = "sha256:";
constexpr std::string_view kSecretNamePrefix = "name=";
constexpr std::size_t kMaxSecretNameLength = 64;
constexpr std::size_t kMaxSecretCount = 10'000;  // A reload parses and hashes them on the event loop.

tl::expected<void, std::string> check_mode(const std::filesystem::path& file) {
  using std::filesystem::perms;
  std::error_code error;
  const perms mode = std::filesystem::status(file, error).permissions();
  if (error) {
    return tl::unexpected(fmt::format("{}: {}", file.string(), error.message()));
  }
  if ((mode & ~(perms::owner_read | perms::owner_write)) != perms::none) {
    return tl::unexpected(fmt::format("{}: mode {:04o} is wider than 0600; restrict it with chmod 600",
                                      file.string(), static_cast<unsigned>(mode)));
  }
  return {};
}

tl::expected<Values, std::string> parse_secrets(const std::string& text, const std::filesystem::path& file,
                                                SecretNames& names) {
  Values values;
  int line_number = 0;
  for (const absl::string_view line : absl::StrSplit(absl::StripPrefix(text, "\xEF\xBB\xBF"), '\n')) {
    ++line_number;
    const Values words =
        absl::StrSplit(absl::StripAsciiWhitespace(line), absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (words.empty() || words.front().starts_with('#')) {
      continue;
    }
    const std::string& value = words.front();
    const bool has_name = words.size() == 2 && words.back().starts_with(kSecretNamePrefix);
    if (value.size() < kMinSecretLength || !std::ranges::all_of(value, absl::ascii_isgraph) ||
        (words.size() > 1 && !has_name)) {
      return tl::unexpected(
          fmt::format("{}:{}: a secret needs at least {} printable ASCII characters and no spaces; only "
                      "name=USER may follow it",
                      file.string(), line_number, kMinSecretLength));
    }
    if (has_name) {
      const std::string name = words.back().substr(kSecretNamePrefix.size());
      if (name.empty() || name.size() > kMaxSecretNameLength ||
          !std::ranges::all_of(name, absl::ascii_isgraph)) {
        return tl::unexpected(fmt::format("{}:{}: a name needs 1 to {} printable ASCII characters",
                                          file.string(), line_number, kMaxSecretNameLength));
      }
      if (names.try_emplace(value, name).first->second != name) {
        return tl::unexpected(
            fmt::format("{}:{}: an earlier line gives this secret another name", file.string(), line_number));
      }
    }
    if (values.size() == kMaxSecretCount) {
      return tl::unexpected(fmt::format("{}:{}: the file lists more than {} secrets", file.string(),
                                        line_number, kMaxSecretCount));
    }
    values.emplace_back(value);
  }
  if (values.empty()) {
    return tl::unexpected(fmt::format("{}: the file lists no secret", file.string()));
  }
  return values;
}

std::set<std::string> collect_token_hashes(const Values& tokens) {
  std::set<std::string> hashes;
  std::ranges::transform(tokens, std::inserter(hashes, hashes.end()), get_listed_hash);
  return hashes;
}

// For a file that is refused. If even its text is unknown, every value stays, since the forwarder and the
// operator need theirs.
Values keep_listed_values(Values values, const std::filesystem::path& file) {
  if (const auto text = read_file(file)) {
    Values first_words;
    for (const absl::string_view line : absl::StrSplit(absl::StripPrefix(*text, "\xEF\xBB\xBF"), '\n')) {
      const absl::string_view words = absl::StripAsciiWhitespace(line);
      first_words.emplace_back(words.substr(0, words.find_first_of(" \t")));
    }
    first_words.resize(std::min(first_words.size(), 2 * kMaxSecretCount));
    const std::set<std::string> hashes = collect_token_hashes(first_words);
    std::erase_if(values, [&](const std::string& value) { return !hashes.contains(get_listed_hash(value)); });
  }
  return values;
}

std::string compute_secrets_digest(const Secrets& secrets) {
  std::set<std::string> names;
  for (const auto& [value, name] : secrets.admin_token_names) {
    names.insert(get_listed_hash(value) + name);
  }
  return compute_text_digest(fmt::format("{}\n{}\n{}\n{}", fmt::join(secrets.network_keys, " "),
                                         fmt::join(collect_token_hashes(secrets.admin_tokens), " "),
                                         fmt::join(collect_token_hashes(secrets.read_only_tokens), " "),
                                         fmt::join(names, " ")));
}

}  // namespace

tl::expected<Secrets, std::string> read_secrets(const RouterConfig& config,
                                                const std::optional<Secrets>& previous) {
  Secrets secrets = previous.value_or(Secrets());
  for (const auto& [file, values] :
       {std::pair(&config.network_key_file, &secrets.network_keys),
        std::pair(&config.api.admin_token_file, &secrets.admin_tokens),
        std::pair(&config.api.read_only_token_file, &secrets.read_only_tokens)}) {
    SecretNames names;
    auto content = file->empty() ? Values() : read_secret_file(*file, &names);
    if (content) {
      if (values == &secrets.admin_tokens) {
        secrets.admin_token_names = std::move(names);
      }
      *values = std::move(*content);
    } else if (!previous) {
      return tl::unexpected(content.error());
    } else if (Values listed = keep_listed_values(*values, *file);
               !listed.empty() || values != &secrets.network_keys) {
      *values = std::move(listed);
    }
  }
  const std::set<std::string> admin_hashes = collect_token_hashes(secrets.admin_tokens);
  const std::set<std::string> previous_hashes =
      collect_token_hashes(previous ? previous->admin_tokens : Values());
  std::erase_if(secrets.read_only_tokens, [&](const std::string& token) {
    const std::string hash = get_listed_hash(token);
    return previous_hashes.contains(hash) && admin_hashes.contains(hash);
  });
  const std::set<std::string> read_only_hashes = collect_token_hashes(secrets.read_only_tokens);
  const auto is_read_only = [&](const std::string& token) {
    return read_only_hashes.contains(get_listed_hash(token));
  };
  if (std::erase_if(secrets.admin_tokens, is_read_only) > 0 && !previous) {
    return tl::unexpected(fmt::format("{}: a read-only token is also listed as an admin token",
                                      config.api.read_only_token_file.string()));
  }
  if (previous && secrets.admin_tokens.empty()) {
    secrets.admin_tokens = {generate_secret()};  // All are revoked, and the API needs one.
  }
  secrets.digest = compute_secrets_digest(secrets);
  return secrets;
}

tl::expected<Values, std::string> read_secret_file(const std::filesystem::path& file, SecretNames* names) {
  SecretNames ignored_names;
  return check_mode(file).and_then([&] { return read_file(file); }).and_then([&](const std::string& text) {
    return parse_secrets(text, file, names == nullptr ? ignored_names : *names);
  });
}

tl::expected<void, std::string> write_secret_file(const Values& values, const std::filesystem::path& file) {
  return write_file(file, fmt::format("{}\n", fmt::join(values, "\n")), FileAccess::kOwnerOnly);
}

tl::expected<void, std::string> copy_token_hashes(const std::filesystem::path& source,
                                                  const std::filesystem::path& target) {
  SecretNames names;
  return read_secret_file(source, &names).and_then([&](Values lines) {
    for (std::string& line : lines) {
      const std::string suffix =
          names.contains(line) ? fmt::format(" {}{}", kSecretNamePrefix, names.at(line)) : "";
      line = fmt::format("{}{}", get_listed_hash(line), suffix);
    }
    return write_secret_file(lines, target);
  });
}

bool is_token_hash(std::string_view value) {
  return value.starts_with(kTokenHashPrefix);
}

std::string hash_token(std::string_view token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), digest.data());
  return fmt::format("{}{:02x}", kTokenHashPrefix, fmt::join(digest, ""));
}

std::string get_listed_hash(const std::string& value) {
  return is_token_hash(value) ? value : hash_token(value);
}

bool is_guessable_secret(std::string_view value) {
  constexpr std::size_t kMinTrigramCount = 18;  // 128 bits in Base64 have 20, and in hexadecimal 30.
  std::set<std::string_view> trigrams;
  for (std::size_t index = 0; index + 3 <= value.size(); ++index) {
    // Those of a sequence, such as "aaa" or "123", do not count.
    if (value[index + 1] - value[index] != value[index + 2] - value[index + 1]) {
      trigrams.insert(value.substr(index, 3));
    }
  }
  return trigrams.size() < kMinTrigramCount;
}

std::string generate_secret() {
  std::array<unsigned char, 32> bytes{};
  POMONA_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1, "the random generator failed");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace pomona
