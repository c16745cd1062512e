#include "bench/store/benchmark_layout.h"

#include "store/layout.h"

namespace sidewinder {
namespace {

constexpr char kServer[] = "benchmark";

class RawLayout final : public BenchmarkLayout {
 public:
  explicit RawLayout(const LayoutContext& context) : disk_(context.disk), volume_size_(context.volume_size) {
    if (context.volume_count > disk_.GetSize() / volume_size_) {
      throw std::runtime_error("layout=raw needs a --disk-size of at least --volumes times --volume-size");
    }
  }

  void Read(size_t volume_index, ByteRange range, ResultCallback<Buffer> callback) override {
    range.offset += volume_index * volume_size_;
    disk_.Read(range, TrafficClass::kGuest, std::move(callback));
  }

  void Write(size_t volume_index, uint64_t offset, Buffer data, StatusCallback callback) override {
    disk_.Write(volume_index * volume_size_ + offset, {std::move(data)}, Durability::kDurable,
                TrafficClass::kGuest, std::move(callback));
  }

 private:
  Disk& disk_;
  const uint64_t volume_size_;
};

class JournalLayout final : public BenchmarkLayout {
 public:
  explicit JournalLayout(const LayoutContext& context) : store_(OpenStore(context)) {}

  void Read(size_t volume_index, ByteRange range, ResultCallback<Buffer> callback) override {
    store_->Read(volume_index + 1, range, TrafficClass::kGuest, std::move(callback));
  }

  void Write(size_t volume_index, uint64_t offset, Buffer data, StatusCallback callback) override {
    store_->Write(volume_index + 1, offset, std::move(data), {.sequence = ++sequence_}, std::move(callback));
  }

  void ClearIntent(size_t volume_index) override {
    store_->ClearIntent(volume_index + 1, sequence_, ThrowIfError);
  }

  void CreateSnapshot(UringEventLoop& loop, size_t volume_index) override {
    SnapshotStore& snapshots = store_->GetSnapshotStore();
    const SnapshotKey key{volume_index + 1, ++sequence_};
    ThrowIfError(
        AwaitResult(loop, [&](auto done) { snapshots.SealHead(key.replica_id, {key.snapshot_id}, done); }));
    ThrowIfError(AwaitResult(loop, [&](auto done) { snapshots.ConfirmSnapshot(key, done); }));
  }

 private:
  const std::unique_ptr<Store> store_;
  uint64_t sequence_ = 0;
};

template <typename Layout>
std::unique_ptr<BenchmarkLayout> CreateLayout(const LayoutContext& context) {
  return std::make_unique<Layout>(context);
}

}  // namespace

void RunLoopFor(UringEventLoop& loop, Duration duration) {
  Timer timer(loop);
  timer.Start(duration, [&loop] { loop.Stop(); });
  loop.Run();
}

LayoutFactories GetStandardLayouts() {
  return {{"raw", CreateLayout<RawLayout>}, {"journal", CreateLayout<JournalLayout>}};
}

std::unique_ptr<Store> OpenStore(const LayoutContext& context) {
  UringEventLoop& loop = context.loop;
  Disk& disk = context.disk;
  if (context.formats_disk) {
    ThrowIfError(AwaitResult(loop, [&](auto done) {
      disk.WriteZeroes({0, kHeaderAreaSize}, TrafficClass::kMetadata, done);
    }));
    ThrowIfError(AwaitResult(loop, [&](auto done) { FormatStore(loop, disk, {1, kServer, kGiB}, done); }));
  }
  std::unique_ptr<Store> store = GetValueOrThrow(AwaitResult<absl::StatusOr<std::unique_ptr<Store>>>(
      loop, [&](auto done) { MountStore(loop, disk, {kServer}, done); }));
  for (size_t index = 0; context.formats_disk && index < context.volume_count; ++index) {
    ThrowIfError(AwaitResult(loop, [&](auto done) { store->CreateReplica(index + 1, "", done); }));
  }
  return store;
}

}  // namespace sidewinder
