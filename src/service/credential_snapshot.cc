#include "service/credential_snapshot.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "base/check.h"
#include "base/status_macros.h"
#include "service/files.h"
#include "service/wakeup_signal.h"
#include "service/x509.h"

namespace sidewinder {
namespace {

constexpr Duration kCredentialPollInterval = 500ms;

absl::StatusOr<FileDescriptor> CreateMemoryFile(const std::string& content) {
  FileDescriptor file(memfd_create("credentials", MFD_CLOEXEC));
  if (!file.IsOpen() || write(file.get(), content.data(), content.size()) != std::ssize(content))
    return absl::ErrnoToStatus(errno, "cannot copy the TLS files to memory");
  return file;
}

}  // namespace

CredentialSnapshot::CredentialSnapshot(TlsConfig source) : source_(std::move(source)) {
  for (FileDescriptor& file : files_) {
    absl::StatusOr<FileDescriptor> placeholder = CreateMemoryFile("\n");
    SW_CHECK_THAT(placeholder.ok(), placeholder.status().ToString());
    file = *std::move(placeholder);
  }
  CopyValidFiles().IgnoreError();  // WatchFiles logs it.
  thread_ = std::jthread([this](const std::stop_token& stop_token) { WatchFiles(stop_token); });
}

TlsConfig CredentialSnapshot::GetPaths() const {
  const auto get_path = [this](size_t index) { return fmt::format("/proc/self/fd/{}", files_[index].get()); };
  return {.ca_file = get_path(0), .certificate_file = get_path(1), .key_file = get_path(2)};
}

absl::Status CredentialSnapshot::CopyValidFiles() {
  SW_ASSIGN_OR_RETURN(const std::string ca_pem, ReadFile(source_.ca_file));
  SW_ASSIGN_OR_RETURN(const std::string certificate_pem, ReadFile(source_.certificate_file));
  SW_ASSIGN_OR_RETURN(const std::string key_pem, ReadFile(source_.key_file));
  const std::array contents = {ca_pem, certificate_pem, key_pem};
  if (contents == contents_) return absl::OkStatus();
  SW_RETURN_IF_ERROR(DecodeCertificate(ca_pem, source_.ca_file).status());
  SW_RETURN_IF_ERROR(
      DecodeKeyPair({certificate_pem, key_pem}, source_.certificate_file, source_.key_file).status());

  std::array<FileDescriptor, 3> files;
  for (size_t index = 0; index < files.size(); ++index) {
    SW_ASSIGN_OR_RETURN(files[index], CreateMemoryFile(contents[index]));
  }
  // dup3 replaces the file behind a path atomically.
  for (size_t index = 0; index < files.size(); ++index) {
    if (dup3(files[index].get(), files_[index].get(), O_CLOEXEC) < 0)
      return absl::ErrnoToStatus(errno, "cannot replace the TLS files in memory");
  }
  contents_ = contents;
  return absl::OkStatus();
}

void CredentialSnapshot::WatchFiles(const std::stop_token& stop_token) {
  absl::Status last_status;
  while (!stop_token.stop_requested()) {
    const absl::Status status = CopyValidFiles();
    if (!status.ok() && status != last_status)
      spdlog::warn("keeping the previous TLS credentials: {}", std::string(status.message()));
    last_status = status;
    WakeupSignal().WaitFor(stop_token, kCredentialPollInterval);
  }
}

}  // namespace sidewinder
