#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"
#include "cli/output.h"

namespace sidewinder {
namespace {

using Fault = pb::DiskFaultRequest;
using enum ValueType;

Fault::Operations GetOperations(const Arguments& arguments) {
  Fault::Operations operations{};
  Fault::Operations_Parse(absl::AsciiStrToUpper(arguments.GetText("--ops")), &operations);
  return operations;
}

absl::Status RequireOrder(const Arguments& arguments, const std::string& lower, const std::string& upper) {
  if (arguments.GetDuration(lower) <= arguments.GetDuration(upper)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{} {} must be at least {} {}", upper,
                                                arguments.GetText(upper), lower, arguments.GetText(lower)));
}

absl::Status BuildFreeze(const Arguments& arguments, Fault& fault) {
  fault.mutable_freeze()->set_operations(GetOperations(arguments));
  return absl::OkStatus();
}

absl::Status BuildSlow(const Arguments& arguments, Fault& fault) {
  fault.mutable_slow()->set_median_microseconds(arguments.GetDuration("--median") / 1us);
  fault.mutable_slow()->set_p99_microseconds(arguments.GetDuration("--p99") / 1us);
  if (arguments.IsGiven("--max")) {
    SW_RETURN_IF_ERROR(RequireOrder(arguments, "--median", "--max"));
    fault.mutable_slow()->set_max_microseconds(arguments.GetDuration("--max") / 1us);
  }
  return RequireOrder(arguments, "--median", "--p99");
}

absl::Status BuildLimit(const Arguments& arguments, Fault& fault) {
  if (arguments.IsGiven("--iops")) fault.mutable_limit()->set_iops(arguments.GetInteger("--iops"));
  if (arguments.IsGiven("--bandwidth")) {
    fault.mutable_limit()->set_bytes_per_second(arguments.GetRate("--bandwidth"));
  }
  return fault.has_limit() ? absl::OkStatus()
                           : absl::InvalidArgumentError("--iops or --bandwidth is required");
}

absl::Status BuildFail(const Arguments& arguments, Fault& fault) {
  fault.mutable_fail()->set_operations(GetOperations(arguments));
  fault.mutable_fail()->set_probability(arguments.GetFraction("--probability"));
  return absl::OkStatus();
}

absl::Status BuildHang(const Arguments& arguments, Fault& fault) {
  fault.mutable_hang()->set_probability(arguments.GetFraction("--probability"));
  return absl::OkStatus();
}

absl::Status BuildBadRange(const Arguments& arguments, Fault& fault) {
  fault.mutable_bad_range()->set_operations(GetOperations(arguments));
  fault.mutable_bad_range()->set_offset(arguments.GetBytes("--offset"));
  fault.mutable_bad_range()->set_length(arguments.GetBytes("--length"));
  return absl::OkStatus();
}

absl::Status BuildFlip(const Arguments& arguments, Fault& fault) {
  for (const std::string& text : arguments.GetValues("--offset")) {
    SW_ASSIGN_OR_RETURN(const uint64_t offset, ParseSize(text));
    fault.mutable_flip_bits()->add_offsets(offset);
  }
  return absl::OkStatus();
}

template <Fault::WriteSelection* (Fault::*GetSelection)()>
absl::Status BuildWriteFault(const Arguments& arguments, Fault& fault) {
  Fault::WriteSelection& writes = *(fault.*GetSelection)();
  writes.set_probability(arguments.GetFraction("--probability"));
  writes.set_offset(arguments.GetBytes("--offset"));
  if (arguments.IsGiven("--length")) writes.set_length(arguments.GetBytes("--length"));
  return absl::OkStatus();
}

absl::Status BuildReadOnly(const Arguments&, Fault& fault) {
  fault.mutable_read_only();
  return absl::OkStatus();
}

absl::Status BuildRemove(const Arguments&, Fault& fault) {
  fault.mutable_remove();
  return absl::OkStatus();
}

absl::Status BuildClear(const Arguments&, Fault& fault) {
  fault.mutable_clear_all();
  return absl::OkStatus();
}

Command DefineSubcommand(const std::string& name, const std::string& help,
                         absl::Status (*build_fault)(const Arguments&, Fault&),
                         std::vector<Parameter> parameters) {
  parameters.insert(parameters.begin(), {MakePositional("SERVER", "Name of the server"),
                                         MakeOption("--disk", kInteger, "Index of one disk; default: all")});
  const bool accepts_duration = std::ranges::count(parameters, "--duration", &Parameter::name) > 0;
  const auto set_fault = [=](const Arguments& arguments, AdminClient& client) {
    pb::admin::SetFaultRequest request;
    request.set_server(arguments.GetText("SERVER"));
    Fault& fault = *request.mutable_fault();
    SW_RETURN_IF_ERROR(build_fault(arguments, fault));
    if (arguments.IsGiven("--disk")) fault.set_disk_index(arguments.GetInteger("--disk"));
    if (accepts_duration && arguments.IsGiven("--duration")) {
      fault.set_duration_microseconds(arguments.GetDuration("--duration") / 1us);
    }
    SW_RETURN_IF_ERROR(client.Call(&AdminStub::SetFault, request).status());
    return PrintConfirmation(
        arguments,
        fmt::format("{} on {} of {}.", fault.has_clear_all() ? "Cleared all faults" : "Set the fault " + name,
                    fault.has_disk_index() ? fmt::format("disk {}", fault.disk_index()) : "every disk",
                    request.server()));
  };
  return {name, help, BindAdminClient(set_fault), std::move(parameters)};
}

}  // namespace

Command DefineFaultCommand() {
  const Parameter operations = MakeOption("--ops", kText, "Affected operations")
                                   .SetChoices({"all", "reads", "writes"})
                                   .SetDefault("all");
  const Parameter duration = MakeOption("--duration", kDuration, "Default: until `fault clear`").RejectZero();
  const Parameter probability = MakeOption("--probability", kFraction, "Probability per operation");
  const Parameter offset = MakeOption("--offset", kSize, "Byte offset on the disk");
  const Parameter length = MakeOption("--length", kSize, "Length of the range").RejectZero();
  const std::vector<Parameter> write_selection = {Parameter(probability).SetDefault("1.0"),
                                                  Parameter(offset).SetDefault("0"), length, duration};
  return {.name = "fault",
          .help = "Inject disk faults on a server that allows it",
          .subcommands = {
              DefineSubcommand("freeze", "Hold every operation, with no error", BuildFreeze,
                               {operations, duration}),
              DefineSubcommand(
                  "slow", "Add a log-normal delay to each operation", BuildSlow,
                  {MakeOption("--median", kDuration, "Median delay").SetRequired().RejectZero(),
                   MakeOption("--p99", kDuration, "99th percentile of the delay").SetRequired().RejectZero(),
                   MakeOption("--max", kDuration, "Maximum delay").RejectZero(), duration}),
              DefineSubcommand("limit", "Serve operations at a fixed rate, shared by the disks", BuildLimit,
                               {MakeOption("--iops", kInteger, "Operations per second").RejectZero(),
                                MakeOption("--bandwidth", kRate, "Bytes per second").RejectZero(), duration}),
              DefineSubcommand("fail", "Return EIO", BuildFail,
                               {operations, Parameter(probability).SetDefault("1.0"), duration}),
              DefineSubcommand("hang", "Hold some operations while the others complete", BuildHang,
                               {Parameter(probability).SetRequired(), duration}),
              DefineSubcommand(
                  "bad-range", "Return EIO in a range; a successful write makes it readable", BuildBadRange,
                  {operations, Parameter(offset).SetRequired(), Parameter(length).SetDefault("4K")}),
              DefineSubcommand("flip", "Invert one stored bit at each offset, permanently", BuildFlip,
                               {Parameter(offset).SetRequired().SetRepeated()}),
              DefineSubcommand("lose-writes", "Acknowledge writes without storing them",
                               BuildWriteFault<&Fault::mutable_lose_writes>, write_selection),
              DefineSubcommand("misdirect-writes", "Store writes at a wrong offset",
                               BuildWriteFault<&Fault::mutable_misdirect_writes>, write_selection),
              DefineSubcommand("read-only", "Fail every write with EROFS", BuildReadOnly, {duration}),
              DefineSubcommand("remove", "Remove the device; it must be reopened after its return",
                               BuildRemove, {duration}),
              DefineSubcommand("clear", "End all faults", BuildClear, {}),
          }};
}

}  // namespace sidewinder
