#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/peer_certificate.h"
#include "base/time.h"

namespace sidewinder {

// A pre-shared key that both sides export from a full handshake. A handshake with it exchanges no
// certificates, which are most of the CPU time. See journal/host-restart.md.
struct ResumptionKey {
  std::string identity;
  std::array<uint8_t, 32> secret{};
  PeerCertificate peer;
};

// The keys of one connector or one listener. Thread-safe.
class ResumptionCache {
 public:
  // Bounds for how long a certificate is accepted without another verification.
  static constexpr Duration kKeyLifetime = 10s;

  // May return null.
  std::shared_ptr<const ResumptionKey> FindKey(const std::string& name, MonotonicTime current_time);
  // Does nothing unless FindKey would return null or `replaced_key`. So concurrent handshakes keep the first
  // key, which the peer is likeliest to have stored.
  void StoreKey(const std::string& name, ResumptionKey key, const ResumptionKey* replaced_key,
                MonotonicTime current_time);

 private:
  struct Entry {
    std::string name;
    MonotonicTime expiry_time;
    std::shared_ptr<const ResumptionKey> key;
  };

  void RemoveExpiredKeys(MonotonicTime current_time);  // Requires `mutex_`.

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const ResumptionKey>> keys_;
  std::deque<Entry> entries_;  // Oldest first, with the replaced ones.
};

}  // namespace sidewinder
