#pragma once

#include <onnxruntime_c_api.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "genpin/internal/tower.pb.h"

namespace genpin {

// An input or an output of a graph.
struct Port {
  ONNXTensorElementDataType type = ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED;
  std::vector<int64_t> shape;  // -1 for a free size; empty if undeclared
  std::vector<std::string> axis_names;
  // An input with an initializer of its name. Some exporters make one of every weight.
  bool has_default = false;
};
using PortsByName = std::map<std::string, Port>;

inline PortsByName PortsOf(const google::protobuf::Map<std::string, pb::TowerOpened::Port>& described) {
  PortsByName ports;
  for (const auto& [name, port] : described) {
    ports[name] = {static_cast<ONNXTensorElementDataType>(port.type()),
                   {port.shape().begin(), port.shape().end()},
                   {port.axis_names().begin(), port.axis_names().end()},
                   port.has_default()};
  }
  return ports;
}

}  // namespace genpin
