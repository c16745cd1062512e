#pragma once

#include "host/device_directory.h"
#include "host/host_config.h"
#include "host/report_queue.h"
#include "host/state_directory.h"
#include "host/volume_client.h"
#include "mirror/detection/lagging_servers.h"
#include "mirror/repair/copy_pacer.h"
#include "runtime/tcp_connector.h"

namespace sidewinder {

// The thread-safe objects that all attachments of a host daemon share.
struct HostContext {
  const HostConfig& config;
  const StateDirectory& state_directory;
  TcpConnector& connector;
  RpcResources& rpc;
  ReportQueue& reports;
  LaggingServers& lagging_servers;
  CopyPacer& copy_pacer;
  DeviceDirectory& devices;
  CallPool& process_readers;  // Runs ReadClientKind.
};

}  // namespace sidewinder
