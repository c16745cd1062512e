#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "bench/load/load_report.h"

namespace sidewinder {

nlohmann::json ConvertLatenciesToJson(const RequestLatencies& latencies);
nlohmann::json ConvertReportToJson(const LoadReport& report);
std::string FormatReportAsText(const LoadReport& report);

}  // namespace sidewinder
