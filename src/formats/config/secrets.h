// Secret files: network keys and API tokens. A file lists one value a line, so that an old and a new value
// can be valid together during a rotation. " name=USER" may follow a value. No error message contains a
// value.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "formats/config/router_config.h"

namespace pomona {

inline constexpr std::size_t kMinSecretLength = 16;

// The names of those values of a file that have one, by value.
using SecretNames = std::map<std::string, std::string>;

struct Secrets {
  std::vector<std::string> network_keys;
  std::vector<std::string> admin_tokens;
  std::vector<std::string> read_only_tokens;
  SecretNames admin_token_names;
  // Of all values together, so that it lets nobody test a guess of one value without knowing the others.
  std::string digest;
};

// Reads the secret files that `config` names. With `previous`, a file that is refused adds no value, and
// keeps only those that it still lists, and a token in both files is an admin token only if it was one.
tl::expected<Secrets, std::string> read_secrets(const RouterConfig& config,
                                                const std::optional<Secrets>& previous = std::nullopt);

// Returns at least one value. Skips empty lines and # comments, and refuses a mode wider than 0600.
tl::expected<std::vector<std::string>, std::string> read_secret_file(const std::filesystem::path& file,
                                                                     SecretNames* names = nullptr);
// Replaces `file` atomically, with mode 0600.
tl::expected<void, std::string> write_secret_file(const std::vector<std::string>& values,
                                                  const std::filesystem::path& file);

// Copies a token file, with hashes in place of the tokens.
tl::expected<void, std::string> copy_token_hashes(const std::filesystem::path& source,
                                                  const std::filesystem::path& target);

// A token file may list "sha256:" and a token's hash in place of the token. hash_token returns that form.
bool is_token_hash(std::string_view value);
std::string hash_token(std::string_view token);
// `value` is a token or its hash, from a token file.
std::string get_listed_hash(const std::string& value);

// Whether `value` is too short or too regular to be the text of 128 random bits. False proves no randomness.
bool is_guessable_secret(std::string_view value);

// Returns 256 random bits as hexadecimal digits.
std::string generate_secret();

}  // namespace pomona
