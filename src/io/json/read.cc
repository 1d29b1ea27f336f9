#include "io/json/read.h"

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <cfloat>
#include <charconv>
#include <cmath>

#include "absl/container/flat_hash_set.h"
#include "absl/container/inlined_vector.h"
#include "google/protobuf/json/json.h"

namespace genpin {
namespace {

using boost::json::string_view;
using boost::system::error_code;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

template <typename Number>
bool Parse(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

// By way of a double, to round as protobuf does.
bool Parse(std::string_view text, float& number) {
  double wide = 0;
  if (!Parse(text, wide) || std::abs(wide) > FLT_MAX) return false;
  number = static_cast<float>(wide);
  return true;
}

bool IsMapOfMessages(const FieldDescriptor& field) {
  return field.is_map() && field.message_type()->map_key()->type() == FieldDescriptor::TYPE_STRING &&
         field.message_type()->map_value()->message_type() != nullptr;
}

// Takes Boost.JSON's events, whose names these are. Returning false stops the parser.
// NOLINTBEGIN(readability-identifier-naming,readability-convert-member-functions-to-static)
class PlainReader {
 public:
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;

  explicit PlainReader(Message& message) : next_(&message) {}

  bool ended() const { return ended_; }

  bool on_document_begin(error_code&) { return true; }
  bool on_document_end(error_code&) { return ended_ = true; }

  bool on_object_begin(error_code&) {
    if (next_ != nullptr) {
      open_.push_back({.message = std::exchange(next_, nullptr)});
    } else if (field_ != nullptr && IsMapOfMessages(*field_)) {
      open_.push_back({.message = open_.back().message, .map = field_});
    } else {
      return false;
    }
    field_ = nullptr;
    return true;
  }

  bool on_object_end(size_t, error_code&) {
    open_.pop_back();
    return true;
  }

  bool on_key(string_view key, size_t, error_code&) {
    Object& object = open_.back();
    field_ = nullptr;
    return object.map != nullptr ? OnMapKey(object, key) : OnFieldName(object, key);
  }

  bool on_array_begin(error_code&) {
    return field_ != nullptr && field_->is_repeated() && !field_->is_map() && !std::exchange(in_list_, true);
  }
  bool on_array_end(size_t, error_code&) { return std::exchange(in_list_, false); }

  bool on_int64(int64_t, string_view text, error_code&) { return OnNumber(text); }
  bool on_uint64(uint64_t, string_view text, error_code&) { return OnNumber(text); }
  bool on_double(double, string_view text, error_code&) { return OnNumber(text); }

  bool on_string(string_view text, size_t, error_code&) {
    if (IsSingle(FieldDescriptor::CPPTYPE_STRING) && field_->type() == FieldDescriptor::TYPE_STRING) {
      reflection().SetString(open_.back().message, field_, std::string(text));
      return true;
    }
    // Integers may be quoted.
    return field_ != nullptr && field_->cpp_type() != FieldDescriptor::CPPTYPE_FLOAT && OnNumber(text);
  }

  bool on_bool(bool value, error_code&) {
    if (!IsSingle(FieldDescriptor::CPPTYPE_BOOL)) return false;
    reflection().SetBool(open_.back().message, field_, value);
    return true;
  }

  bool on_key_part(string_view, size_t, error_code&) { return false; }
  bool on_string_part(string_view, size_t, error_code&) { return false; }
  bool on_number_part(string_view, error_code&) { return false; }
  bool on_null(error_code&) { return false; }
  bool on_comment_part(string_view, error_code&) { return false; }
  bool on_comment(string_view, error_code&) { return false; }

 private:
  struct Object {
    Message* message;
    const Reflection* reflection = message->GetReflection();
    const FieldDescriptor* map = nullptr;  // of `message`, if the object is a map
    uint64_t seen = 0;                     // a bit for each field
  };

  bool OnFieldName(Object& object, std::string_view name) {
    const google::protobuf::Descriptor& type = *object.message->GetDescriptor();
    field_ = type.FindFieldByName(name);
    if (field_ == nullptr) field_ = type.FindFieldByCamelcaseName(name);
    if (field_ == nullptr || field_->index() >= 64) return false;
    const uint64_t bit = uint64_t{1} << field_->index();
    return (std::exchange(object.seen, object.seen | bit) & bit) == 0;
  }

  bool OnMapKey(const Object& object, std::string_view key) {
    if (!map_keys_.emplace(key).second) return false;
    Message* entry = object.reflection->AddMessage(object.message, object.map);
    entry->GetReflection()->SetString(entry, entry->GetDescriptor()->map_key(), std::string(key));
    next_ = entry->GetReflection()->MutableMessage(entry, entry->GetDescriptor()->map_value());
    return true;
  }

  const Reflection& reflection() const { return *open_.back().reflection; }

  bool IsSingle(FieldDescriptor::CppType type) const {
    return field_ != nullptr && !field_->is_repeated() && field_->cpp_type() == type;
  }

  template <typename Number>
  using Setter = void (Reflection::*)(Message*, const FieldDescriptor*, Number) const;

  template <typename Number>
  bool Store(std::string_view text, Setter<Number> set, Setter<Number> add) {
    Number number{};
    if (!Parse(text, number)) return false;
    (reflection().*(in_list_ ? add : set))(open_.back().message, field_, number);
    return true;
  }

  bool OnNumber(std::string_view text) {
    if (field_ == nullptr || field_->is_repeated() != in_list_) return false;
    switch (field_->cpp_type()) {
      case FieldDescriptor::CPPTYPE_INT64:
        return Store<int64_t>(text, &Reflection::SetInt64, &Reflection::AddInt64);
      case FieldDescriptor::CPPTYPE_UINT64:
        return Store<uint64_t>(text, &Reflection::SetUInt64, &Reflection::AddUInt64);
      case FieldDescriptor::CPPTYPE_UINT32:
        return Store<uint32_t>(text, &Reflection::SetUInt32, &Reflection::AddUInt32);
      case FieldDescriptor::CPPTYPE_FLOAT:
        return Store<float>(text, &Reflection::SetFloat, &Reflection::AddFloat);
      default:
        return false;
    }
  }

  absl::InlinedVector<Object, 3> open_;
  Message* next_;                           // what the next object fills, if it must be a message
  const FieldDescriptor* field_ = nullptr;  // of the last key
  absl::flat_hash_set<std::string> map_keys_;
  bool in_list_ = false;
  bool ended_ = false;
};
// NOLINTEND(readability-identifier-naming,readability-convert-member-functions-to-static)

}  // namespace

bool ReadPlainJson(std::string_view json, Message& message) {
  boost::json::parse_options options;
  options.numbers = boost::json::number_precision::none;
  boost::json::basic_parser<PlainReader> parser(options, message);
  error_code error;
  const size_t read = parser.write_some(/*more=*/false, json.data(), json.size(), error);
  return !error && parser.handler().ended() && read == json.size();
}

absl::Status ReadJson(std::string_view json, UnknownFields unknown, Message& message) {
  message.Clear();
  if (ReadPlainJson(json, message)) return absl::OkStatus();
  message.Clear();
  google::protobuf::json::ParseOptions options;
  options.ignore_unknown_fields = unknown == UnknownFields::kIgnore;
  // Otherwise a null in a list, which is how JavaScript and pandas write NaN, would be read as 0.
  options.allow_legacy_nonconformant_behavior = false;
  return google::protobuf::json::JsonStringToMessage(json, &message, options);
}

}  // namespace genpin
