// Converts between Beast's headers and the requests and responses of an HttpService.
#pragma once

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/message.hpp>

#include "http/server/service.h"

namespace pomona {

using RequestHeader = boost::beast::http::request_header<>;

inline constexpr unsigned kHttp11 = 11;  // Beast's number for HTTP/1.1.

Credentials read_credentials(const RequestHeader& header);
bool has_valid_host(const RequestHeader& header);
bool has_known_body_length(const RequestHeader& header);
HttpRequest copy_request_header(const RequestHeader& header);

void fill_header(boost::beast::http::response<boost::beast::http::buffer_body>& message,
                 const HttpResponse& response);

}  // namespace pomona
