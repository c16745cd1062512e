// Sends arbitrary bytes to the NBD server in each phase. FakeBlockDevice aborts on a request that escapes
// validation.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "tests/unit/nbd/nbd_test_export.h"

namespace sidewinder::nbd {
namespace {

TestClient& ConnectInAnyPhase(TestExport& test_export, FuzzedDataProvider& provider) {
  if (provider.ConsumeBool())
    return provider.ConsumeBool() ? test_export.OpenConnection() : test_export.Negotiate("");
  return provider.ConsumeBool() ? test_export.ConnectSimple() : test_export.ConnectStructured();
}

void RunSteps(FuzzedDataProvider& provider) {
  TestExport test_export;
  test_export.device.size = 2 * kMiB;
  TestClient* client = &ConnectInAnyPhase(test_export, provider);
  for (int step = 0; step < 24 && provider.remaining_bytes() > 0; ++step) {
    client->keeps_input = false;
    switch (provider.ConsumeIntegralInRange(0, 5)) {
      case 0:
        client->SendBytes(provider.ConsumeRandomLengthString());
        break;
      case 1:
        client->SendBytes(Encode(Be32(kRequestMagic)) + provider.ConsumeRandomLengthString());
        break;
      case 2: {
        const Option option{provider.ConsumeIntegralInRange(0U, 12U)};
        client->SendBytes(EncodeOption(option, provider.ConsumeRandomLengthString()));
        break;
      }
      case 3:
        test_export.device.CompleteRequests(
            {absl::StatusCode{provider.ConsumeIntegralInRange(0, 16)}, "error"});
        break;
      case 4:
        client->connection->SetReceivePaused(provider.ConsumeBool());
        break;
      default:
        if (provider.ConsumeBool()) client->connection.reset();
        client = &ConnectInAnyPhase(test_export, provider);
    }
    test_export.RunEvents();
  }
  test_export.server.CloseConnections();
  test_export.device.CompleteRequests();
  test_export.RunEvents();
  SW_CHECK(test_export.server.GetConnectionCount() == 0);
}

}  // namespace
}  // namespace sidewinder::nbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider provider(data, size);
  sidewinder::nbd::RunSteps(provider);
  return 0;
}
