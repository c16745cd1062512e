#include "base/revocation_list.h"

#include "absl/strings/escaping.h"
#include "fmt/format.h"

namespace sidewinder {

std::string MakeKeySubject(const std::string& key_id) { return "key/" + key_id; }
std::string MakeNodeSubject(const std::string& role, const std::string& name) { return role + "/" + name; }

uint64_t RevocationList::GetVersion() const {
  const std::lock_guard lock(mutex_);
  return version_;
}

bool RevocationList::IsEmpty() const {
  const std::lock_guard lock(mutex_);
  return subjects_.empty();
}

bool RevocationList::IsRevoked(const PeerCertificate& peer) const {
  const std::lock_guard lock(mutex_);
  return ListsPeer(peer);
}

void RevocationList::Replace(uint64_t version, std::set<std::string> subjects) {
  const std::lock_guard lock(mutex_);
  version_ = version;
  subjects_ = std::move(subjects);
  for (const auto& [peer, handler] : watches_) {
    if (ListsPeer(peer)) handler();
  }
}

RevocationList::Watch RevocationList::WatchPeer(PeerCertificate peer, std::function<void()> handler) {
  const std::lock_guard lock(mutex_);
  if (ListsPeer(peer)) handler();
  const auto position = watches_.emplace(watches_.end(), std::move(peer), std::move(handler));
  return {&*position, [this, position](void*) {
            const std::lock_guard erase_lock(mutex_);
            watches_.erase(position);
          }};
}

bool RevocationList::ListsPeer(const PeerCertificate& peer) const {
  return subjects_.contains(MakeKeySubject(peer.key_id)) ||
         subjects_.contains(MakeNodeSubject(peer.role, peer.name));
}

RevocationList& GetRevocationList() {
  static auto* const list = new RevocationList;  // Detached threads may outlive static destructors.
  return *list;
}

absl::Status CheckNotRevoked(const PeerCertificate& peer) {
  if (!GetRevocationList().IsRevoked(peer)) return absl::OkStatus();
  const std::string role = absl::CEscape(peer.role);
  const std::string name = absl::CEscape(peer.name);
  return absl::UnauthenticatedError(
      GetRevocationList().IsRevoked({.key_id = peer.key_id})
          ? fmt::format("the certificate of {} {} is revoked; issue a new one", role, name)
          : fmt::format("{0} {1} was removed; `sidewinder {0} allow {1}` admits it again", role, name));
}

}  // namespace sidewinder
