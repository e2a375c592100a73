#include <prometheus/text_serializer.h>

#include "api/http_module/server.hpp"

namespace {

std::string serialize_metrics(const std::vector<prometheus::MetricFamily>& families) {
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace

const skylease::api::HttpModule skylease_http_module_4 = {skylease::api::make_server,
                                                          serialize_metrics};
