#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/status_macros.h"
#include "cli/admin_client.h"
#include "cli/certificate_files.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "service/files.h"

namespace sidewinder {
namespace {

using enum ValueType;

absl::Status PrintCertificate(const Arguments& arguments, const std::filesystem::path& file) {
  SW_ASSIGN_OR_RETURN(const CertificateSummary summary, ReadCertificateSummary(file));
  const std::string role = GetRoleName(summary.identity.role);
  const std::time_t expiry_time = summary.expiry_time.time_since_epoch().count();
  if (arguments.IsGiven("--json")) {
    return PrintJson({{"certificate_file", file.string()},
                      {"name", summary.identity.name},
                      {"role", role},
                      {"key_id", summary.key_id},
                      {"expiry_unix_seconds", expiry_time}});
  }
  return PrintLine(fmt::format("{} identifies {} {} until {:%FT%TZ}.", file.string(), role,
                               summary.identity.name, fmt::gmtime(expiry_time)));
}

absl::Status CreateAuthority(const Arguments& arguments) {
  const std::string directory = arguments.GetText("--ca-directory");
  SW_RETURN_IF_ERROR(WriteCredentials(directory, kAuthorityStem,
                                      CreateCertificateAuthority(arguments.GetDuration("--validity")),
                                      /*sync=*/true));
  return PrintConfirmation(arguments,
                           fmt::format("Created ca.crt and ca.key in {}. No node needs ca.key.", directory));
}

absl::Status IssueNodeCertificate(const Arguments& arguments) {
  SW_ASSIGN_OR_RETURN(const Credentials authority,
                      ReadCredentials(arguments.GetText("--ca-directory"), kAuthorityStem));
  const std::string role = arguments.GetText("--role");
  SW_ASSIGN_OR_RETURN(
      const Credentials credentials,
      IssueCertificate(authority, {arguments.GetText("NAME"), *ParseRole(role)},
                       arguments.GetCommaSeparated("--address"), arguments.GetDuration("--validity")));
  const std::filesystem::path directory = arguments.GetText("--output-directory");
  const std::filesystem::path ca_file = directory / "ca.crt";
  const absl::StatusOr<std::string> trusted_pem = ReadFile(ca_file);
  if (trusted_pem.ok() && trusted_pem->find(authority.certificate_pem) == std::string::npos) {
    return absl::AlreadyExistsError(ca_file.string() +
                                    " belongs to another CA; use another --output-directory");
  }
  SW_RETURN_IF_ERROR(WriteCredentials(directory, role, credentials, /*sync=*/true));
  if (!trusted_pem.ok()) SW_RETURN_IF_ERROR(ReplaceFile(ca_file, authority.certificate_pem, {.sync = true}));
  return PrintCertificate(arguments, directory / (role + ".crt"));
}

absl::Status RenewNodeCertificate(const Arguments& arguments) {
  SW_ASSIGN_OR_RETURN(const Credentials authority,
                      ReadCredentials(arguments.GetText("--ca-directory"), kAuthorityStem));
  const std::filesystem::path file = arguments.GetText("FILE");
  SW_RETURN_IF_ERROR(ReadCertificateSummary(file).status());
  SW_ASSIGN_OR_RETURN(const std::string old_pem, ReadFile(file));
  SW_ASSIGN_OR_RETURN(const std::string new_pem,
                      RenewCertificate(authority, old_pem, arguments.GetDuration("--validity")));
  SW_RETURN_IF_ERROR(ReplaceFile(std::filesystem::canonical(file), new_pem, {.sync = true}));
  return PrintCertificate(arguments, file);
}

absl::Status RevokeCertificate(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const CertificateSummary summary, ReadCertificateSummary(arguments.GetText("FILE")));
  pb::admin::RevokeCertificateRequest request;
  request.set_key_id(summary.key_id);
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::RevokeCertificate, request).status());
  const Identity& holder = summary.identity;
  const bool reaches_etcd = holder.role == Role::kController || holder.role == Role::kEtcd;
  return PrintConfirmation(
      arguments,
      fmt::format("Revoked the key of {} {}.{}", GetRoleName(holder.role), holder.name,
                  reaches_etcd ? " etcd still accepts it: if it was stolen, replace the CA." : ""));
}

absl::Status ListRevocations(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const auto reply, client.Call(&AdminStub::ListRevocations, {}));
  return PrintMessage(arguments, reply,
                      reply.subjects().empty() ? "No key is revoked, and no node is removed."
                                               : fmt::format("{}", fmt::join(reply.subjects(), "\n")));
}

absl::Status ShowCertificate(const Arguments& arguments) {
  return PrintCertificate(arguments, arguments.GetText("FILE"));
}

}  // namespace

Command DefineCertificateCommand() {
  const Parameter ca_directory =
      MakeOption("--ca-directory", kPath, "Directory of ca.crt and ca.key").SetRequired();
  const Parameter validity =
      MakeOption("--validity", kDuration, "Time until expiry").RejectZero().SetDefault("365d");
  const Parameter file = MakeOption("FILE", kPath, "A node's certificate").SetRequired();
  return {
      .name = "certificate",
      .help = "Create the cluster CA, and issue, renew and revoke certificates",
      .subcommands = {
          {"create-ca",
           "Create the cluster's certificate authority",
           CreateAuthority,
           {ca_directory, Parameter(validity).SetDefault("3650d")}},
          {"issue",
           "Write ROLE.crt, ROLE.key and ca.crt for a node or an administrator",
           IssueNodeCertificate,
           {MakePositional("NAME", "Name of the node or administrator"),
            MakeOption("--role", kText, "What the holder may do")
                .SetChoices({"host", "server", "controller", "admin", "orchestrator", "etcd"})
                .SetRequired(),
            ca_directory, MakeOption("--output-directory", kPath, "Directory of the new files").SetRequired(),
            MakeOption("--address", kText, "IP address or DNS name of an etcd member; may be repeated")
                .SetRepeated(),
            validity}},
          {"renew",
           "Extend a certificate in place; a running daemon reloads it",
           RenewNodeCertificate,
           {file, ca_directory, validity}},
          {"revoke",
           "Make every node refuse a certificate and its renewals, for good",
           BindAdminClient(RevokeCertificate),
           {file}},
          {"list-revoked", "List the revoked keys and the removed nodes", BindAdminClient(ListRevocations)},
          {"show", "Print a certificate's name, role and expiry time", ShowCertificate, {file}},
      }};
}

}  // namespace sidewinder
