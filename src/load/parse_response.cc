#include "load/parse_response.h"

#include <boost/json/src.hpp>
#include <charconv>

namespace genpin {
namespace {

// Proto3 JSON quotes 64-bit integers, and floats that are not finite.
template <typename Number>
Number NumberOf(const boost::json::value& value) {
  const boost::json::string* text = value.if_string();
  if (text == nullptr) return value.to_number<Number>();
  Number number{};
  if (std::from_chars(text->begin(), text->end(), number).ec != std::errc())
    throw std::range_error("not a number");
  return number;
}

template <typename Number>
void ReadList(const boost::json::value& list, google::protobuf::RepeatedField<Number>* numbers) {
  numbers->Reserve(static_cast<int>(list.as_array().size()));
  for (const boost::json::value& value : list.as_array()) numbers->Add(NumberOf<Number>(value));
}

}  // namespace

std::optional<v1::CandidatesResponse> ParseResponseJson(std::string_view json) try {
  boost::json::monotonic_resource memory(4 * json.size());
  const boost::json::value fields = boost::json::parse(json, &memory);
  v1::CandidatesResponse response;
  response.set_generation(NumberOf<uint64_t>(fields.at("generation")));
  response.set_partial(fields.at("partial").as_bool());
  response.set_tag(NumberOf<uint64_t>(fields.at("tag")));
  ReadList(fields.at("itemIds"), response.mutable_item_ids());
  ReadList(fields.at("scores"), response.mutable_scores());
  ReadList(fields.at("missingShards"), response.mutable_missing_shards());
  ReadList(fields.at("userVector"), response.mutable_user_vector());
  return response;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace genpin
