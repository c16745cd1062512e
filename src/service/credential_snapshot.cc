#include "service/credential_snapshot.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "base/check.h"
#include "base/status_macros.h"
#include "service/certificates.h"
#include "service/files.h"
#include "service/wakeup_signal.h"

namespace sidewinder {
namespace {

constexpr Duration kCredentialPollInterval = 500ms;

absl::StatusOr<FileDescriptor> CreateMemoryFile(const std::string& content) {
  FileDescriptor file(memfd_create("credentials", MFD_CLOEXEC));
  if (!file.IsOpen() || write(file.get(), content.data(), content.size()) != std::ssize(content))
    return absl::ErrnoToStatus(errno, "cannot copy the TLS files to memory");
  return file;
}

TlsConfig GetDescriptorPaths(const std::array<FileDescriptor, 3>& files) {
  const auto get_path = [&](size_t index) { return fmt::format("/proc/self/fd/{}", files[index].get()); };
  return {.ca_file = get_path(0), .certificate_file = get_path(1), .key_file = get_path(2)};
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

TlsConfig CredentialSnapshot::GetPaths() const { return GetDescriptorPaths(files_); }

absl::Status CredentialSnapshot::CopyValidFiles() {
  std::array<std::string, 3> contents;
  SW_ASSIGN_OR_RETURN(contents[0], ReadFile(source_.ca_file));
  SW_ASSIGN_OR_RETURN(contents[1], ReadFile(source_.certificate_file));
  SW_ASSIGN_OR_RETURN(contents[2], ReadFile(source_.key_file));
  if (identity_ && contents == contents_) return absl::OkStatus();

  std::array<FileDescriptor, 3> files;
  for (size_t index = 0; index < files.size(); ++index) {
    SW_ASSIGN_OR_RETURN(files[index], CreateMemoryFile(contents[index]));
  }
  // The first check names the operator's files in its error. The second covers a change since the reads.
  SW_RETURN_IF_ERROR(VerifyCredentials(source_, identity_));
  const TlsConfig copy = GetDescriptorPaths(files);
  SW_RETURN_IF_ERROR(VerifyCredentials(copy, identity_));
  SW_ASSIGN_OR_RETURN(const CertificateSummary summary, ReadCertificateSummary(copy.certificate_file));
  // dup3 replaces the file behind a path atomically.
  for (size_t index = 0; index < files.size(); ++index) {
    if (dup3(files[index].get(), files_[index].get(), O_CLOEXEC) < 0)
      return absl::ErrnoToStatus(errno, "cannot replace the TLS files in memory");
  }
  contents_ = contents;
  identity_ = summary.identity;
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
