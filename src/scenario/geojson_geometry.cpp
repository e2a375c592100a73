#include "scenario/geojson_geometry.hpp"

#include <algorithm>

#include "scenario/coordinates.hpp"
#include "scenario/record_list.hpp"

namespace skylease::input {
namespace {

using nlohmann::json;

/// Returns null if `object` is not an object or has no member `key`.
const json& get_member(const json& object, const char* key) {
  static const json null_value;
  return object.contains(key) ? object[key] : null_value;
}

const json& require_array(const json& value) {
  if (!value.is_array()) reject_record_value("coordinates", value.dump(), "expected an array");
  return value;
}

double read_coordinate(const json& position, Axis axis) {
  const std::size_t index = axis == Axis::latitude ? 1 : 0;
  std::optional<double> angle_deg;
  if (position.is_array() && index < position.size()) {
    const json& value = position[index];
    if (value.is_number()) angle_deg = value.get<double>();
    if (value.is_string()) angle_deg = parse_coordinate(value.get<std::string>(), axis);
  }
  if (!angle_deg || !get_range_deg(axis).contains(*angle_deg))
    reject_record_value("coordinates", position.dump(),
                        "expected [longitude, latitude] in degrees");
  return *angle_deg;
}

bool has_decimal_comma(const json& angle) {
  return angle.is_string() && angle.get_ref<const std::string&>().find(',') != std::string::npos;
}

/// Converts the geometry of one GeoJSON feature.
class GeometryReader {
 public:
  GeometryReader(Record record, SiteList& sites)
      : record_(std::make_shared<Record>(std::move(record))), sites_(sites) {}

  void add_geometry(const json& geometry) {
    const json& type = get_member(geometry, "type");
    const json& parts =
        get_member(geometry, type == "GeometryCollection" ? "geometries" : "coordinates");
    try {
      if (parts.empty()) throw RecordError("has no coordinates", "");
      if (type == "Polygon" || type == "MultiPolygon") throw RecordError("is a polygon", "");
      if (type == "GeometryCollection") {
        for (const json& part : require_array(parts)) add_geometry(part);
      } else if (type == "Point") {
        add_point(parts);
      } else if (type == "MultiPoint") {
        for (const json& part : require_array(parts)) add_point(part);
      } else if (type == "LineString") {
        add_line(parts);
      } else if (type == "MultiLineString") {
        for (const json& part : require_array(parts)) add_line(part);
      } else {
        reject_record_value("geometry.type", type.dump(), "expected a GeoJSON geometry type");
      }
    } catch (const RecordError& error) {
      sites_.skip_record(*record_, error);
    }
  }

 private:
  std::optional<LatLon> read_point(const json& position) {
    if (position.is_array() && position.size() >= 2 && position[0].is_number() &&
        position[1].is_number()) {
      sites_.count_position({position[1].get<double>(), position[0].get<double>()});
    }
    if (position.is_array() && std::ranges::any_of(position, has_decimal_comma))
      record_->has_decimal_comma = true;
    try {
      return LatLon{read_coordinate(position, Axis::latitude),
                    read_coordinate(position, Axis::longitude)};
    } catch (const RecordError& error) {
      sites_.skip_record(*record_, error);
      return std::nullopt;
    }
  }

  void add_point(const json& position) {
    if (const auto point = read_point(position)) sites_.add_point(record_, *point);
  }

  void add_line(const json& positions) {
    std::vector<TrackPoint> track;
    for (const json& position : positions) {
      if (const auto point = read_point(position)) track.push_back({record_.get(), *point});
    }
    sites_.add_track(record_, track);
  }

  std::shared_ptr<Record> record_;
  SiteList& sites_;
};

constexpr std::string_view geojson_keys[] = {"bbox", "coordinates", "geometries", "geometry",
                                             "id",   "properties",  "type"};

}  // namespace

bool is_geojson_object(const json& object) {
  const auto is_geometry = [](const json& value) {
    return value.contains("type") &&
           (get_member(value, "coordinates").is_array() || value.contains("geometries"));
  };
  return get_member(object, "type") == "Feature" || is_geometry(object) ||
         is_geometry(get_member(object, "geometry"));
}

void add_geojson_object(const std::string& location, const json& object, JsonRecordFactory& factory,
                        SiteList& sites) {
  json other_members = json::object();
  for (const auto& member : object.items()) {
    if (std::ranges::count(geojson_keys, member.key()) == 0)
      other_members[member.key()] = member.value();
  }
  const json& properties = get_member(object, "properties");
  if (!properties.empty()) factory.check_unread_members(location, other_members);
  GeometryReader(factory.make_record(location, properties.empty() ? other_members : properties),
                 sites)
      .add_geometry(object.contains("geometry") ? object["geometry"] : object);
}

}  // namespace skylease::input
