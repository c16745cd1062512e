#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "absl/status/status.h"
#include "base/peer_certificate.h"

namespace sidewinder {

// The two kinds of entries of a RevocationList.
std::string MakeKeySubject(const std::string& key_id);
std::string MakeNodeSubject(const std::string& role, const std::string& name);

// The keys and nodes that a process refuses as peers. Thread-safe.
class RevocationList {
 public:
  // Destroying it cancels the watch, and waits for a handler that is running.
  using Watch = std::shared_ptr<void>;

  uint64_t GetVersion() const;
  bool IsEmpty() const;
  bool IsRevoked(const PeerCertificate& peer) const;
  void Replace(uint64_t version, std::set<std::string> subjects);

  // Runs `handler` now if `peer` is revoked, and in each Replace that lists it. `handler` must be brief and
  // must not use the list.
  Watch WatchPeer(PeerCertificate peer, std::function<void()> handler);

 private:
  bool ListsPeer(const PeerCertificate& peer) const;  // Requires mutex_.

  mutable std::mutex mutex_;
  uint64_t version_ = 0;
  std::set<std::string> subjects_;
  std::list<std::pair<PeerCertificate, std::function<void()>>> watches_;
};

// The list that applies to every gRPC call and data connection of this process.
RevocationList& GetRevocationList();

// Unauthenticated if that list has `peer`. PermissionDenied would make a host give up its volumes.
absl::Status CheckNotRevoked(const PeerCertificate& peer);

}  // namespace sidewinder
