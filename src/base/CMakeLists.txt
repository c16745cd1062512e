sidewinder_add_library(base
  DEPENDS absl::status absl::statusor absl::strings absl::any_invocable absl::flat_hash_map absl::flat_hash_set
          absl::btree absl::inlined_vector fmt::fmt spdlog::spdlog roaring Threads::Threads OpenSSL::Crypto)
